# Disks that were replaced in turn set off a mend, and could hide a restore

**Found by** a model that tested disks and healing on real processes. The simulator's long lives found the second half, in seed 363.

**How it showed.** Two disks of a set were replaced in turn beside moves across sets, and the volume restarted a few times. In 3 runs of 4 the set was mended for nothing.
In the simulator, a set with several new disks was then really restored, and was admitted with no mend.

**Cause.** Hearsay has no count of rebuilds, and the higher batch number wins. A new disk counts from the start. So hearsay about the old disk came back from the witness's WAL, and outranked all about the new one.
Beside a word from the new disk, it accused. Beside an old word, which an idle witness also brings back, the rebuild excused every mark, also those from after it.

**Fix.** Rebuilds excuse nothing any more, and [the chronicle decides](../../decisions/losses-in-turn.md). A witness logs a word that shows a rebuild, and that ends the hearsay before it.

**Cost.** One WAL record in each store of the other sets for each rebuild.

**Tests.** `a_set_whose_disks_were_replaced_in_turn_is_not_mended`, `hearsay_about_a_replaced_disk_ends_with_the_new_disks_word`, and the long lives.
