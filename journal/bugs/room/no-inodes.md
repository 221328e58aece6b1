# A disk without free inodes gave `EIO`, and not `ENOSPC`

**Found by** the independent review of 4a7cdd4.

**How it showed.** With the inodes of the servers' disks used up, a write that needed a new segment failed after 100 s, while `status` showed gigabytes free.

**The cause.** The store measured only free blocks, so each tick undid the "full" that the failed write had set.

**The fix.** A disk with fewer than 32 free inodes is down to its reserve: it takes deletions, and no new data. Both files of the WAL are made when the store opens.

**The cost.** One more `statvfs` at each tick.

**The test.** `a_disk_with_no_free_inodes_has_no_room_for_data_and_still_takes_deletions`, on a real ext4.
