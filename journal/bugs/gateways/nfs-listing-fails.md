# A listing through NFS fails if a name goes meanwhile

**Found by** an independent check of 0.3.0. It was 21 of 309 listings at five saves a second, and 1 of 4,722 on ext4.

**Cause.** `read_dirents` in Ganesha gives up when the lookup of a listed name fails.

**Still open.** It has no setting for that, and the mount could only claim that the name still exists.

**Test.** `nfs_lists_a_folder_in_which_names_come_and_go` is expected to fail.
