# A write waited 3 to 6 s for a disk that had just hung

**Found by** the simulator, as what [an earlier fix](../healing/unsound-fifth-server.md) had left. It was the known issue `hung-fifth`.

**How it showed.** Links to one server were broken, and another server's disk hung. The first change to each file or directory waited 3 to 6 s. If the disk filled up instead, it waited up to 1.6 s.

**Causes.**

1. A disk counts as hung only after 5 s. Until then a leader relied on the laggard's verdict, which needs the peers' links, and can fall on the server that is cut off.
2. The sixth server was behind. It was told to catch up only while the leader had fewer than five members, and the hung server still counted as one.
3. A relay was offered only after 0.3 s. It then named the hung server as a source, and waited 2.5 s for its answer.

**Fix.** Each pong already gives the age of the server's oldest sync. A server is **stuck** if that is 150 ms or more, and twice what any sync in its set has lately taken, its own included.

1. A stuck server is unsound. An entry that waits for it is abandoned if the other five may take the write. A mount that misses one of them tries the home.
2. A stuck server does not count among the five, so the one that is behind is told to catch up while the entry is still in flight.
3. A relay is offered at once if any server is stuck or full. It names a stuck source only if there are not four others.

Nothing here bears on safety. An abandoned entry is settled by the next lock term, as after any timeout.

**Cost.** Nothing changes while no server is stuck or full. With one server dead, a mount cannot tell that the home is no better off. One long sync on another server then costs it a recovery, and its writes go through the home for as long as that sync lasts.
A disk that is always slow is not stuck, since its own past syncs count.

**Tests.** The four `farm::unsound_fifth::*_stalls_nothing`, which allow 1 s. Before, 38 of their 76 cases failed. They now also pass with 60 cases each. We have not staged this with real processes.

**A case that this missed.** Once other changes had moved the seeds, case 9 of `a_disk_that_hangs_while_a_mount_misses_a_server_stalls_nothing` got `EIO` after 20 s.
A mount that fills a directory asks for its next file's lock in advance, with a `Hold`, which cannot be forwarded. The trace showed a create that was tried again at once,
and so came to an inode whose hold was still waiting for the hung disk. The mount led that birth itself, and never turned to the home.
At first we had it ask for no lock in advance while it depended on a full or hung disk. That missed a hold which was sent just before the disk hung.

A model staged that in `a_disk_that_hangs_while_a_mount_that_misses_a_server_fills_a_directory_stalls_nothing`. With only its syncs hung, the server still granted the lock, and all cases passed. With its reads hung too, 77 of 96 gave `EIO`.
A hold is now an **optional** call, which fails as soon as its inode's writes turn to the home. That replaces the first rule, and costs nothing.
