# `evict` reported a failure while two servers were down

**Found by** a model that tested the operator's tools, at e036ebb7.

**How it showed.** The mount was shut out, but the command ended after 30 s with "try again".

**Cause.** It waited for the client's sessions to be forgotten. A server that hears too few peers keeps every session that has open files, since the network may be at fault.

**Fix.** It waits until no server has heard the client for as long as open files are kept. Every lease has ended by then.

**Test.** `a_mount_with_an_open_file_can_be_evicted_while_two_servers_are_down`.
