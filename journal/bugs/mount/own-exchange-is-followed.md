# A mount took its own exchange for another machine's move

**Found by** `a_lost_exchange_leaves_its_source_in_place`, in about one run of thirty on full cores. A directory in use showed as `done (deleted)`.

**Cause.** When a directory gets a new parent, its holders hear of that, and check that their kernels have it in the right place. The author gets no notice,
but the author of an [errand's](../../decisions/errands.md) steps is a home. So a mount heard of its own `RENAME_EXCHANGE` before that had returned, and walked to the new name.
The kernel still had the other directory there, and dropped it. The exchange gave it a name again, unless the walker woke later than that.

A plain rename was spared because the kernel has nothing of worth under its new name. A review of a new reference makes the same check, so the race needs no errand, but we have not seen it without.

**Fix.** The mount counts the renames that it has under way for each directory, and follows no move that one of those may explain.
In 275 pairs of exchanges the old build lost the path for a moment in over 20, and for good in 2. The new one lost it in none of 255, and walked nowhere.

**What we got wrong.** We blamed [the glances](../../decisions/glances.md), since the runs that had passed without them were too few.
Our first tests then looked for a detached mount beneath the directory, and all passed: Linux 7.3 drops no name that has one.

**Test.** `a_directory_has_a_path_throughout_this_machines_exchange_of_it`.
