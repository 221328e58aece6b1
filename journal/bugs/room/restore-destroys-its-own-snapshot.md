# Restoring a removed show deleted the snapshot that it came from

**Found by** an independent check of 0.3.0, with no fault. The copies took the disks past nine tenths, the schedule deleted the snapshot, and 56 to 59 of 200 files were gone for good. `cp -a` did the same.

**Cause.** Nothing knew that a snapshot was in use.

**Fix.** Thinning and making room go through one function, which spares what is read or restored. See [the rule for expiry](../../decisions/expiry.md).

**Test.** `a_snapshot_stays_while_it_is_read_and_then_writers_wait_for_its_room`, `a_snapshot_outlasts_a_copy_from_it_that_has_run_out_of_room`, `a_snapshot_outlasts_a_restore_that_was_killed_until_another_is_complete` and `thinning_spares_a_snapshot_while_it_is_read`.

**Cost.** Six small messages every 2 s for each mount and snapshot in use, and two commits for a restore. Any credential can keep a scheduled snapshot, and so its room, by keeping a file of it open.
