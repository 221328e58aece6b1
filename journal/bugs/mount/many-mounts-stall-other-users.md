# One user's private binds stalled everybody's renames

**Found by** a model that tested names and permissions on real mounts, at e036ebb7.

**How it showed.** A user bound a folder of the volume 65,536 times in a namespace of its own. Another user's `stat` of a directory that a second machine had moved
then took 5 to 24 s, and so did a rename of an unrelated file.

**Cause.** The search for mounts beneath a name went through a namespace's whole table for each bind of the volume. Its caller waited with no limit, also while it held the kernel's rename lock.

**Fix.** The search makes two passes over a table. That is not enough, since a user can have any number of namespaces and processes. So a caller waits for 0.5 s at most,
and then assumes that there is a mount, or a program in the directory. The searcher's thread gives up at the same time, and reads at most 64 MiB of one table.
The searches of a refresh end after 10 s. A rename that holds the very lock which a move needs no longer waits 750 ms for that move.

One more scan was as long as a user liked: each node that the kernel forgot was sought among all threads that had lately met `ESTALE`. That now has an index. We found it by reading, and did not time it.

The library's parser went too. It built two hash tables for each line, and spoilt paths that are not UTF-8.

**Cost.** On a machine whose `/proc` takes longer than that to search, a race with another machine's move gives the `EINTR` or `ESTALE` that it would give beside a mount.

**Tests.** `no_call_waits_for_a_search_of_the_processes_that_does_not_end`, and `half_a_million_binds_are_searched_in_one_pass`.
