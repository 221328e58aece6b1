# A kernel goes on showing a sealed tree that is gone

Open. No fix has been built.

**Found by** a reading of the manual, which admits it.

**How it shows.** A program that works inside a sealed tree still finds its files after `seal --remove`. After `fsck --repair` every program sees the tree as it was. `access` says that a sealed file can be written.

**Cause.** The kernel keeps a fixed directory's names for good, and that directory gives up its reference. Only a path through the top asks the mount again. `access` is answered from the mode.

**The options.** A mount could keep its reference to the top, and drop all beneath it at a notice. A paused mount would miss that, so its fd keeper would have to drop the names, which is the gap of [loans](../../decisions/no-loans.md).
It would still narrow this to paused mounts, and is the next thing to try. Hiding the write bits would mend `access`, but git and rsync would find every file changed.

**Test.** `a_program_inside_a_removed_tree_finds_nothing_there`, which is expected to fail.
