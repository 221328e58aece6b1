# A server did not start on a disk with no byte free

**Found by** an independent check, after a [jam](deleting-under-a-snapshot.md). The manual admitted it for a disk that another program had filled.

**How it showed.** After a restart no server of the set ran, so nothing could be read either.

**Cause.** A start wrote three things: a manifest, which the index's library insists on, a checkpoint of the replayed WAL, and the end of the last run.

**Fix.** A file of ballast gives the manifest its room, and is laid in again at once. The checkpoint has the run's end, and waits for room like any other.
Meanwhile both files of the WAL may be needed, so it stays closed, and the store says that it is exhausted. Such a run skips no numbers of batches, so a restart replays exactly the same.
It also punches out what an unfinished checkpoint of the last run has written.

Nobody may wait for a closed WAL. The first version hung readers in two ways: a recovery's promise kept back the inode's grants, and a version that a late commit kept held up a snapshot's reads.
Such a store now makes no promise, and nobody waits for that version.

We did not make the ballast large enough for the checkpoint, which can take hundreds of MiB.

**Cost.** 2 MiB of each disk, or a 256th of a small one.

**What is left.** A program that is still writing can take the ballast's room in the moment in which it is free. A folder of 0.3.0 has none, and needs a little room for its migration.

**Tests.** `a_store_opens_on_a_disk_with_no_byte_free_and_checkpoints_once_there_is_room`, on ext4 and XFS, and `a_set_starts_and_is_read_with_no_byte_free_and_goes_on_once_there_is_room`.
