# A disk without room for a compaction stopped all checkpoints

A nearly full disk stopped all checkpoints, and then the server's start.

**Found by** a model's independent attempt to break the code.

**How it showed.** Another program left less room on the disks than the index took, though more than the reserve. After some forty checkpoints, deleting every file freed nothing, and the servers could not start again.

**The cause.** Each commit to the index adds a run, and at 32 runs a commit first insisted on a compaction. That needs room for a copy of the rows below. So no deletion reached the index, and no [purge](../store/deleted-rows.md) became due. A start commits too.

**The fix.** If that compaction finds the disk full, the commit merges the index in slices. If even that fails, it goes on without, up to 192 runs.

**The cost.** On such a disk, one checkpoint in 32 waits for a rewrite of the whole index.

**The test** is `commits_go_on_although_the_disk_has_no_room_for_a_compaction`.
