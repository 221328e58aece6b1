# `backup open` called a backup whole without reading it

**Found by** a review of the design, and then by three independent checks.

**How it showed.** With drives that were absent, a night older or copied after files had been deleted, it said that the folders had every file and exited with 0. Up to all large files gave `EIO`.

**The cause.** It read the fragments only of inodes on which the folders differed, or whose damage a store knew of. It never looked at a snapshot.

**The fix.** Once the mount is there, it [reads every stripe](../../decisions/opening-backups.md#the-verdict) of every file and of every snapshot's version through the servers, and names what four cannot give.

**The test.** `drives_that_are_absent_older_or_newer_cost_just_the_files_that_are_named`, `a_stripe_that_has_rotted_in_three_folders_is_found` and `a_snapshot_that_a_set_lacks_is_named`.

**The cost.** The command returns only when it has read all the data once. The mount appears no later than before.
