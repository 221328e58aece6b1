# Servers that were cut off said that they worked

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Three servers lost their storage link, and `status` called the set unavailable. All six still exported `sixfold_server_working 1`, so no critical alert could fire.

**Cause.** The gauge looked only at the server's vote and its disk. A server that reaches nobody goes on voting.

**Fix.** The server must also reach three peers.

**Cost.** The alert also fires if the servers are cut off only from each other, although mounts may then still write.

**Test.** `a_server_that_hears_only_two_peers_does_not_say_that_it_works`.
