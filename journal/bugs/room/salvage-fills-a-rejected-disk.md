# A salvage filled a rejected disk, and had no way out

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** On a set that was 70% full, a salvage never ended, and the set served nobody. Only formatting the rejected disk ended it.

**Cause.** The quarantine keeps its room, and nothing could erase it during a salvage.

**Fix.** `--give-up` works in a salvage's last step, on the stores that are full. The forecast, `status` and `heal` name it. We did not let the disk free itself, since those copies are the way back from a wrong choice of side.

**Test.** `a_salvage_that_fills_a_rejected_disk_ends_once_its_quarantine_is_given_up`.

**What is left.** The set serves nobody until the operator acts, and the forecast does not work out whether the room will do.

**Since [kept copies](../../decisions/kept-copies.md),** a salvage has no quarantine, and the copy keeps that room. The way out is to move or remove it: `a_salvage_that_fills_a_rejected_disk_ends_once_its_kept_copy_is_removed`.

**An attempt that was taken back.** No server may remove the copy, so the salvage can only end without the fragments. We let a full store take their versions alone, as one does [that a deletion needs](spent-reserve.md).
That is two conditions in `Copier::copy_stripes`. In the simulator the salvage then ended, and the file could be read and renamed. But it ended before its last step had erased the store's forgotten copies.
Those kept their room, and the store never healed, even where there was no kept copy. The next attempt should leave fragments out only once no forgotten copy is left and no room is coming back.
The known issue's test asks for a healed set, which no cure can give while the copy stays.
