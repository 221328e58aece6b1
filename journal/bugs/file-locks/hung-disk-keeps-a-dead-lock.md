# With one hung disk, a dead machine keeps its file lock too long

One hung disk held up garbage collection, and so a dead machine's file lock.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A dead machine's `flock` was freed after 16 to 27 s, where 10 are promised.

**The cause.** Each round of garbage collection waited for all five peers, and the rounds run one after another. A server whose disk hangs answers pings, so each question to it ran for 10 s.

**The fix.** Once four peers have answered, a round waits only a tenth of the grace period for the fifth. That peer may be alone in knowing that a nameless file is open, so such files are asked about again in the
background, with the full wait.

**The cost.** While one server is slow, its peers ask twice about each file that they are to delete.

**The test.** `a_dead_machine_loses_its_lock_in_time_while_one_disk_hangs`.
