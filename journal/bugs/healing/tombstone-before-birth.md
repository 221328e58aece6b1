# A tombstone that is older than its file deletes it

A recovery of blank logs left a tombstone that deleted a later file.

**Found by** the independent review of 4a7cdd4, with new seeds of the simulator.

**How it showed.** In seed 5020390 a create returned, and later both the name and the inode were gone.

**The cause.** A mount that fills a directory locks its next inode id ahead. With three whole grants and the partial one of a rebuilding store, it asked for a recovery, and
ran that even when the later grants all agreed that the logs were blank. Garbage collection deleted the unborn inode, and the servers erased their tombstones one by one. The
mount then created a file with that id on five blank servers, and the sixth server's tombstone won. A backup with that tombstone would have done the same at any later time.

**The fix.** A leader whose grants are all blank runs no recovery. An id therefore has no promise and no entry before the first try of its birth, and a retry on blank logs was
already refused. So a tombstone never precedes a birth, which is why it may now win over any version. We did not teach tombstones to lose against a later life of their id,
because that needs a way to tell lives apart on stores that have forgotten the first. The [rules](../../../docs/design/healing.md#deleted-inodes-stay-deleted) were made together with those for
[one old disk](../restores/old-disk-revives-an-inode.md) and [several](../restores/old-disks-in-turn.md).

**The cost.** None. A recovery is saved.

**The tests.** `a_file_that_was_created_and_written_is_not_deleted_by_an_older_tombstone`, and the flaws `RecoverBlankLogs` and `RetryBirth` of the model `lives`.

**Tried against the fix.** `no_acknowledged_create_is_undone_while_disks_go_back_amid_other_faults` creates files while four disks go back or are replaced in turn, with crashes, pauses and partitions during each
catch-up. In 400 seeds no recovery deleted a file whose create had been acknowledged.
