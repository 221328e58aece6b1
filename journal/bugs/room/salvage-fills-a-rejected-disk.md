# A salvage filled a rejected disk, and had no way out

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** On a set that was 70% full, a salvage never ended, and the set served nobody. Only formatting the rejected disk ended it.

**Cause.** The quarantine keeps its room, and nothing could erase it during a salvage.

**Fix.** `--give-up` works in a salvage's last step, on the stores that are full. The forecast, `status` and `heal` name it. We did not let the disk free itself, since those copies are the way back from a wrong choice of side.

**Test.** `a_salvage_that_fills_a_rejected_disk_ends_once_its_quarantine_is_given_up`.

**What is left.** The set serves nobody until the operator acts, and the forecast does not work out whether the room will do.

**Since [kept copies](../../decisions/kept-copies.md),** a salvage has no quarantine, and the copy keeps that room. The way out is to move or remove it: `a_salvage_that_fills_a_rejected_disk_ends_once_its_kept_copy_is_removed`.
