# A restored show had lost its quota and its write-behind

**Found by** an independent check of 0.3.0. The show took 100 MB against 20, and nothing had said so. A later check found the worse half: a folder without write-behind came back with its parent's, and a killed mount then lost returned writes there.

**Cause.** The restore copied neither.

**Fix.** We first read the list of quotas in the snapshot, but the counter that has it keeps no versions. So the volume now remembers the limits of its last 4,096 deleted trees, in an item of their own. A restore gives the latest limits, and not those of the snapshot's time. Those that 0.3.0 has forgotten stay lost. A new directory gets its project before it is filled, and its limits last, since a tree can be above them. The policy is copied with each inode. A seal cannot be undone, so the restore only names the trees that had one.

**Test.** `a_restore_brings_back_quotas_and_write_behind`.

**Cost.** Two edits of the list for each quota.
