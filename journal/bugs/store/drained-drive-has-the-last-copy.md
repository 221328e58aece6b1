# A drive was called drained while it had the last copy

**Found by** an independent check on real processes.

**How it showed.** Each server got a drive, which was drained 5 s later and unmounted when `status` said so. The next checkpoint pointed the rows at it and freed the flash. All 12 files gave `EIO`.

**The cause.** Drained meant that no saved row named the drive. Pieces wait up to 30 s for their checkpoint, and a kept, damaged or lost store's rows were never counted.

**The fix.** Drained now means that the drive has been listed and has no segment. So every rule that keeps a segment also keeps that word back. What it holds counts unsaved pieces too.

**The test.** `a_drive_is_not_drained_while_it_has_pieces_that_no_checkpoint_has_saved` and `a_drive_is_not_drained_while_a_kept_copy_or_a_lost_store_may_need_it`.

**The cost.** A drain ends a checkpoint later, and not at all while a copy lies beside the store.
