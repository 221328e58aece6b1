# During a salvage, `heal --give-up` can give up more than it said

**Found by** a model's test of the operator's tools. Another staged it in the simulator.

**How it shows.** If you confirm only the erasing of the quarantine while a salvage is choosing its copies, that salvage may also overwrite the versions that it has no room to keep.

**Cause.** One request stands for both permissions, and each server reads it by the step that its salvage has reached. By the code, a late leave to overwrite would erase the quarantine too.

**Fix.** The second meaning is gone. A salvage needs no leave to overwrite, since each server has a [kept copy](../../decisions/kept-copies.md).

**Test.** `a_version_outlasts_a_salvage_and_a_giving_up_on_disks_with_no_room_for_a_second_one`.
