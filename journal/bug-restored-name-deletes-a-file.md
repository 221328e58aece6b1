# Removing a name that a restore had brought back deleted a live file

**Found by** an independent tester, with real processes.

**How it showed.** A file of set 0 was moved out of a directory of set 1, and written. Set 1 then went back to a backup from before the move. The file had both names, and a link count of 1.
Removing the old name deleted the file, with its newest bytes. `fsck` reported the wrong count, but no command could mend it.

**Cause.** A name is stored with its directory, and the count with the file. A restore of one set takes back only one of the two.

**Fix.** `sixfold fsck --repair` raises each file's count to the number of its names, and the runbook makes that a step of such a restore. A plain `fsck` names the danger and the command.
The count is never lowered, and is raised only if it has not changed since the census. A second tester still had it raise the count of a file that was being moved, so it now refuses unless two censuses in a row were alike.

That tester also found that a moved directory gets its old name back. The repair now walks down from the root, and keeps the first name by which it reaches each directory. It prefers the name that the directory's own `parent` confirms.
It cannot go by `parent` alone, since that directory may itself be out of reach. One transaction checks the name that stays, removes the other, and sets `parent`.

**What stays** (`partial-restore`). The operator must run the repair before anybody removes such a name. Nothing enforces that. A file does not know its names, so only a walk of the whole tree can tell.
A set whose six folders have all gone back looks as if it had been switched off, so its servers cannot ask for that walk either.

**An attempt that failed.** We had the mount's lookup give `EIO` for a directory's name if its `parent` has another name for it. Then we moved forty directories, restored one of two sets, and ran `rm -r` on each old name that had come back.
All nine were deleted with their contents. A first subdirectory is usually placed on its parent's set, so its `parent` had gone back too, and confirmed the old name. The check refused only the new one. We left it out.

**What might work,** and has not been tried: each inode could keep a checksum of its names, and refuse to lose its last link through another name. That changes every link, rename and removal, and needs a migration that walks the tree.
It too would trust an inode that has gone back with the old name.

**Cost.** A new operation in wire version 18, for administrators only.

**Tests,** in the cluster tests of `fsck`: `a_file_outlasts_a_name_that_it_did_not_count_once_its_count_is_raised`, `a_repair_leaves_each_directory_one_name_and_every_file_within_reach` and `nothing_is_mended_while_the_volume_changes`.
