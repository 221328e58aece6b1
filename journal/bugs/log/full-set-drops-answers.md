# A full set deleted the answers that a paused mount still needed

**Found by** reading, and listed as `deleted-answer` with no test. A model staged it in the simulator.

**How it showed.** A mount was paused before the answer to a `chmod`. Its set was full, and another machine deleted the file. The call gave `EIO`, though it had been made.

**Cause.** A deletion first [copies the answers](../../decisions/kept-replies.md) to the set's counter. That asked for the room of new data, which a full set lacks.

**Fix.** The copies may use the part of the reserve that names and file locks use.

**Cost.** Under 500 bytes of that reserve for each lane of a mount that was not steadily in touch.

**Test.** `a_change_does_not_fail_when_a_full_set_deletes_its_inode_during_a_long_pause`, which gave `EIO` before the fix.

**What stays.** A retry that finds no copy cannot conclude that its change was never made: the answers to steady clients are not copied, nor any once the reserve is spent.
The counter would have to record which deletions were copied whole. We did not try that. `a_change_that_was_never_made_is_told_that_its_inode_has_gone` shows it.
