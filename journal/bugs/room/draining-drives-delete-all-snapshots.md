# With drives draining on two servers, every scheduled snapshot went, and no room came

**Found by** the independent check of [the new rule for expiry](../../decisions/expiry.md), with no fault. Four of four snapshots went within 12 s, and the writer got `ENOSPC` all the same.

**Cause.** A server's room counts only the drives that take data, but what a snapshot holds was counted on any drive. A kept or damaged store does the same, since it shares the fragments.

**Fix.** Such a server does not count as short. We did not add the wider rule "stop after a deletion that gave nothing", since writers can use up its gain between two looks.

**Test.** `no_snapshot_goes_whose_room_would_stay_with_a_kept_copy_or_a_draining_drive`.

**Cost.** A full set with kept copies gives `ENOSPC` until they are removed, even if a later snapshot could have made room.
