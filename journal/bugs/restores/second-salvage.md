# A second salvage brought back what the first had found deleted

**Found by** a model's independent attempt to break the code.

**How it showed.** Four disks went back to a backup that held a deleted tree, and a salvage wrote the tree off. The other two disks were lost that day. The second salvage brought the tree back without names.

**Cause.** A salvage restores all that an earlier one wrote off, in case that one kept the wrong side. Here there had been only one side.

**Fix.** If a salvage rejects no store, and two complete stores lack an inode, the other copies are marked as forgotten. They stay on disk just as long, but are restored only if other stores show that the inode exists.

**Cost.** None in speed or format. Such a salvage also forgets what an earlier one of the wrong side had written off, so that one must be [taken back](salvage-not-taken-back.md) first.

**Test.** `a_second_salvage_does_not_bring_back_what_the_first_found_deleted`, in the cluster tests.
