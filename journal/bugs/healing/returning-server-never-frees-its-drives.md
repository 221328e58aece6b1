# A server that returned to full drives never healed

**Found by** an independent check on real processes.

**How it showed.** With drives 70% full, one server was down while the farm replaced its files. It then filled up and stayed behind. Two new data folders on such drives left the set read-only.

**The cause.** Nothing was freed on a drive before a pass had finished, and the pass needed that room. The exception for rebuilds asked for a vote, which two new stores do not have.

**The fix.** An intact store frees what its own checkpoints have left dead, pass or no pass. One whose drives are in its way frees the rest under a [warrant](../../decisions/warrants.md), which four whole peers can grant.

**The test.** `a_server_that_returns_to_a_drive_full_of_deleted_files_heals` and `two_new_data_folders_are_rebuilt_on_drives_that_the_lost_ones_have_filled`.

**The cost.** Six small queries every 2 s while a drive has leftovers.
