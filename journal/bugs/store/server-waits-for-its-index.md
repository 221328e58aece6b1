# A server stopped answering while its index committed

A server answered nothing while its index committed, so slow disks gave `EIO`.

**Found by** a model's independent attempt to break the code, with real processes.

**How it showed.** Every sync on a set's disks took 2.5 s, which is slow but not hung. About a quarter of the creates gave `EIO`, and so did some reads of idle files. No data was lost.

**Cause.** At every tick, the server asked the index for its size, to keep room for a purge. The index's library holds the lock on that size through the three syncs of its manifest.
So the server answered no ping during each checkpoint and compaction, and all six checkpoint at about the same time. During a purge the server also listed the index's folder, which can wait for the file system's journal.

**Fix.** The jobs that commit and compact measure the size, and the server reads their last result. During a purge a second thread measures every 20 ms, since the library does not report how much it has written.

**Cost.** One thread while a purge runs. The room that a purge has taken counts twice for up to 20 ms, or while the manifest is synced.

**What else the server's thread waits for.** We went through its other calls. None takes a lock of the index that is held during a sync. These still use the disk:

- It reads rows that no job has prefetched, and asks the file system for its free space.
- If such a read outlasts the compaction that replaces its file, the library frees that file on the reader's thread.
- It syncs a new description of the volume before it announces it, and a note of damage before it stops.

**Tests.** `nothing_that_the_server_waits_for_waits_for_a_commit` and `the_room_for_a_purge_follows_the_index_and_what_the_purge_has_taken`, in `store/src/disk/lsm.rs`.
