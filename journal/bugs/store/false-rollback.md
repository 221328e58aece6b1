# Failed syncs at a start, and then a power cut, emptied a sound store

**Found by** the simulator, in seeds 2581 and 7300236.

**How it showed.** One disk had lost a few syncs. A second server stopped at a failed sync, and failed again at each start until its power was cut. A mount then refused the set for good.

**The wrong guess.** We took it for a false accusation, and looked in the mount. But the chronicle showed that the second store had come back empty. The mount was right: two stores had lost data.

**Cause.** A start reads the superblock, and takes it for synced. After a start that had failed, it was only in the cache. The next start built on it, and wrote the other slot too.
The power cut undid both, so the index looked newer than the superblock allowed, and the store was set aside as damaged. A kill between a write and its sync can leave the same.

**Fix.** A start syncs the superblock and the identity before it relies on them, as it did the extent store. The WAL needs none, since what is replayed goes into a checkpoint.

**Cost.** Two syncs for each start.

**Tests.** `a_store_whose_syncs_fail_at_one_start_after_another_is_not_damaged_by_a_power_cut`, and both seeds in `no_mount_refuses_a_set_in_which_only_one_disk_has_lost_syncs`.
