# Entries that never settle made a rebuild take hours

**Found by** reading the code. Who did that was not recorded.

**How it showed.** In the simulator, a hostile writer left 200 inodes with prepared entries that no recovery can settle. A replaced disk had not caught up after two minutes. By the sums it needed four minutes for each anti-entropy pass, and at least two passes.

**The cause.** A pass waits up to 10 s for a prepared entry to be committed or dropped. It did so in one of its eight places for repairs, so each eight such inodes held up all the rest for 10 s.

**The fix.** A pass tries each inode once, and puts the unsettled ones aside. When it has been through all the buckets, it tries those again and again for 10 s in all. Only then are they suspected of being [ruined](ruined-inode-stops-a-rebuild.md).

**The cost.** None. Each entry still gets its 10 s.

**The test.** `a_rebuild_beside_dozens_of_entries_that_never_settle_takes_no_longer_than_beside_one`, in the simulator. The rebuild takes 95 s beside 1, 24, 48 and 100 such inodes.
