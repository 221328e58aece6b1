# Through NFS, `..` led to a moved folder's old parent

**Found by** an independent check of 0.3.0. It stayed so for good.

**Cause.** Ganesha caches a folder's parent, and its VFS module fixes `expire_time_parent` at never.

**Fix.** `Entries_HWMark = 1` has it drop all entries that are not in use, each second.

**Still open.** Until then the answer is old. Ganesha asks the mount only about the old parent, which is a sound folder, so the mount has nothing to refuse.

**Tests.** `ganesha_lets_go_of_files_and_of_a_moved_folders_parent`. `nfs_finds_the_new_parent_of_a_folder_at_once` is expected to fail.

**Cost.** With the other settings of `MDCACHE`, the median `GETATTR` took 0.7 to 1.0 ms in place of 0.3 to 0.4, in three alternating runs on a crowded machine. Reads took 1.5 to 2.4 ms against 0.5 to 2.2, and writes 3.0 to 4.4 against 2.8 to 4.0.
