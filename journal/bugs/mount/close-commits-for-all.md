# Each command of a script with a `flock` emptied other programs' mappings

**Found by** a model's independent attempt to break the code. [An earlier fix](../file-locks/lost-lock-heirs.md) had caused it, and it was never released.

**How it showed.** A shell ran `exec 9>lock; flock 9`, and then commands that close inherited descriptors, as Python's `subprocess` does.
An unrelated program with a mapping ran 37 times slower. With two servers down, `/bin/true 9>&-` took 68 s.

**Cause.** A process that has inherited a `flock` counts on it by its descriptor, so its `close` commits its stores first. It committed those of every mapped file on the mount, and dropped their pages.

**Fix.** Such a `close` commits only the files whose stores a lost lock would have put down to the closer. While the closer's parent has the locked file open, it leaves out those that the closer has only inherited.

**Tried against the fix.** Its first form committed nothing in that case. Another model showed that the closer's own stores then overwrote the next holder's, once the parent had exited.

**Cost.** Such a `close` reads the closer's descriptors, and perhaps its parent's, if any file on the mount is mapped for writing.
A mapping that the closer has inherited is missed if its parent has the locked file open, or if it has over 256 descriptors. That is within `lost-lock-helpers`.

**Tests.** `a_command_that_closes_its_scripts_lock_leaves_the_mappings_of_others_alone` and `a_worker_that_closes_a_lost_lock_before_its_parent_exits_loses_the_stores_under_it`.
