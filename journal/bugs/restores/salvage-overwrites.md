# A salvage of the wrong side overwrote the right versions

**Found by** a model that read the journal for admitted losses. Another staged it in the simulator.

**How it showed.** A second salvage brought back the files that only the rejected stores had. A file that both sides had stayed lost.

**Cause.** A rejected store discarded its version in place.

**Fix.** From level 3 it first copies the inode aside, and notes which stores outvoted it. A later salvage that keeps this store and rejects all of those puts the copy back. That condition keeps an unrelated `--keep`, months later, from doing so. No ordinary repair runs before a salvage's last step, since it would undo the putting back.

**Cost.** A rejected store writes each such file once more, and keeps it until it is given up.

**Test.** `a_salvage_of_the_wrong_side_can_be_taken_back_long_afterwards`.

**What is left** is the known issue `salvage-overwrites`. A salvage that rejects no store still [forgets](second-salvage.md) what an earlier one wrote off, and its forecast now says that this lasts a day.
