# Creates in a full set's directories used up its reserve

**Found by** the independent review of 4a7cdd4.

**How it showed.** One set was full and another had room, as after a set has been added. Programs went on making files in their old directories. The creates ended in `EIO`, and so did `rm`.

**The cause.** Only the new inode checked for room, and it had been placed on the set that had some. The name went to the full set unchecked.

**The fix.** The directory's vote checks the room for [slight growth](links-use-the-reserve.md). To check the room for data would have refused every create in an old directory, so that adding a set would not help.

**The cost.** A full set's directories take names for a quarter of its reserve, which is 256 MiB on a large disk. Then creates in them give `ENOSPC` until something on that set is deleted.

**The test.** `the_directories_of_a_full_set_take_some_new_files_and_can_always_be_emptied`.
