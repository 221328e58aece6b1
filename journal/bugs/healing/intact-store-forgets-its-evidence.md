# Two disks that had once been lost together left later writes undecided

**Found by** the simulator's seed 1175, which also fails at b0e84e99.

**How it showed.** A new inode's first entry reached two servers, and the power failed. Two others marked their empty copies partial, and no recovery could ever decide. No data was lost, but `status` named the inode until a salvage.

**Cause.** [A new disk keeps its copy partial](two-new-disks-wait.md) if an entry is on two of the four other stores. The repair took a store for such a disk if the chronicle showed it lost together with the sixth, at any time.
In the seed both had their right folders back, and were intact. It is enough that two disks were replaced together long ago, and one of them starts late after a power cut.

**Fix.** Only a store that lacks data now, or whose copy is partial already, does that. A rebuilt store has marked its copies before its loss ends.

**Wrong guess.** We first took the right folders for ones that count as old, and meant to tell those from blank disks. That would have dropped an acknowledged write after three faults. The greetings in the trace showed no loss at all.

**Test.** `two_disks_that_were_replaced_long_ago_leave_no_later_write_undecided`.
