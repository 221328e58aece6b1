# Wrong folders on one set cost another its names

**Found by** a review of all that a restore can destroy, and shown on real processes.

**How it showed.** Set 1 ran for 12 s on old folders, with no mount and no command. With its real folders back, 16 of 20 files had lost their paths.

**Cause.** Set 1 saw that it had gone back, and mended the tree. That dropped every name in set 0 that led to a newer inode of set 1. Set 0 had the only copy of those names.
When the real folders returned, their inodes had pointers without entries. Their own set counted as gone back, so the second mend could not tell that from a removal, and put them in `/lost+found`.

**Fix.** The servers' mend drops such a name only from a directory that has gone back itself. `fsck --repair` and `backup open` drop them all.
The name may be `/lost+found`, which the mend then passes over as it does a user's file of that name.

**Options.** To believe a returning inode's pointer would bring back names that users had removed. To keep the dropped names in a list is one more undo inside the store.

**Cost.** After a restore that was meant, the names of lost files give `ESTALE` until an operator runs `fsck --repair`. `rm` removes them too.

**A wrong guess.** We had taken the mend for harmless because it deletes no inode. A path is data too.

**Also.** `backup open` mended only volumes of several sets. But the folders of one set may be from different moments as well.

**Tests.** `wrong_folders_cost_a_sound_set_no_name`, `a_backup_of_one_set_gives_a_file_that_moved_between_its_copies_one_name`.
