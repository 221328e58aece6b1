# A restore split a file that had kept one of its names

**Found by** a review of 0.3.0, and then two independent checks. A restore that was run again did the same to its own copies.

**Cause.** Only the copies of the present run were remembered.

**Fix.** Files with several names come last, when the walk has seen what each name leads to. A missing name is linked to the original if that has a name in the tree. Otherwise it is linked to a file with the old size, time, mode and owners: an earlier copy, or the original elsewhere. An original that has changed elsewhere is not used, since its new bytes may be private.

**Test.** `a_restore_gives_a_file_its_names_back_and_splits_none`.

**Cost.** The restore reads the old attributes of names that exist too, and keeps those files' names and all directories in memory. This was not timed.
