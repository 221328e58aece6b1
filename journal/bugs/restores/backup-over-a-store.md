# A backup that was copied over the data folders restored nothing

**Found by** a model's independent attempt to break the code.

**How it showed.** A backup was copied over six data folders with `cp -a`. The servers started, `status` said that the data was safe, and the files were those from after the backup. With a snapshot of running servers, the set stopped as damaged instead.

**Cause.** The index's files are numbered, and the highest manifest wins. So the copy replaced the WAL, the superblock and the segments, but not the index. A store noticed only an index that was older than its WAL.

**Fix.** The index has one file with a fixed name, `last-commit`, which holds the number of its commits, as one of its rows does. A copy replaces that too. A store whose index is newer is set aside as damaged, and its server starts empty. The file is raised and synced
before each commit, so no crash leaves it too low. The runbook now says to restore only into an empty folder.

The first fix used the library's highest sequence number. Another model found that a compaction sets that back to zero, so that the copy went unnoticed again.
That fix also had the server refuse to start. The recorded check of the promises then put one old `last-commit` back on one server, which never healed, as a damaged store must.
The superblock could not serve instead. The index is rightly newer than it after a checkpoint, or after a start that was cut short.

**Two more backups went unnoticed** (`overlaid-backup`). We found them by reading. The file used to be cleared during a commit, so a backup from that moment had no number. Now it has the number of that commit.
And a backup from before format 9 has no such file. But it takes the identity back to its own format. Each checkpoint now records its format in the index, and a migration that finds a newer one there sets the store aside.
The count of commits could not show this, since a migration that was cut short has made commits too.

**What was left** in format 9 was the known issue `overlaid-backup`. A copy that was laid over a folder while that still had format 7 or 8 has left no sign. Nor has one from which `last-commit` was left out.
`a_backup_without_a_note_of_its_last_commit_is_noticed_over_a_newer_store` showed the second case.

**Why the files cannot show it.** A checkpoint waits neither for the WAL nor for the superblock. If the power fails after its commit, and before the WAL's batch is written, the index is new and those files are as they were.
That folder is sound, and it is the one in the known issue's test. `a_power_cut_may_leave_a_newer_index_beside_an_unchanged_wal_and_superblock` makes it. Segments add nothing, since a copy removes none that is newer.
So in formats 7 to 9, no rule can both notice every such copy and open every sound store. We built two all the same. Each made the known issue's test pass.

| Attempt | What went wrong |
|---|---|
| Set a store aside if its index starts beyond every batch in the WAL, and beyond what the superblock has noted | It set sound stores aside in three tests: the one above, the first seed of the random power cuts, and one with very large entries. A fixed margin would not make it safe, since each start that is cut short moves the index on alone, and a checkpoint cuts the WAL's tail off |
| Have each checkpoint note which synced batch starts each WAL file, and count an older one there as lost data | The store's tests of power cuts passed. But it missed a backup from after the first batch since a checkpoint, although 97 writes had followed. A folder that was copied file by file under a running store counted as having lost data. It also needs a new format, so it does nothing for a store of format 7, 8 or 9 |

**Cost.** One more sync for each checkpoint. No write waits for it. A new field in format 9. A folder that is copied file by file under a running server may now count as damaged, since it too is from two times.

**Test.** `a_backup_that_is_copied_over_a_newer_store_is_set_aside`, `an_older_note_of_the_last_commit_is_noticed_after_a_purge_and_a_restart` and `a_note_from_during_a_commit_allows_that_commit_and_no_later_one`, in the store's tests.
`a_backup_of_an_older_format_is_noticed_over_the_store_that_has_been_migrated`, in the cluster tests, uses the stored volumes of formats 7 and 8.

## Format 10: the superblock bounds the index

The proof above rests on a checkpoint that waits for nothing. So we changed that. Checkpoints are numbered, and each runs only once a superblock with its number is synced. An index with a later
number is from another time, and the store is set aside. `last-commit` is gone, and the superblock's sync takes the place of that file's. The migration from format 9 reads the file one last time.

The superblock has two slots, and the newer may rot. The older then allows one checkpoint too few, and a single flipped bit would cost the whole store. So a slot that cannot be read allows one more.

A copy might leave the superblock out instead. For that we took the second attempt in the table after all: a WAL file that begins with a batch which had been overwritten counts as lost data. By itself it missed too much,
but now it only has to cover this case. It still misses a copy that leaves out the superblock and is so recent that neither WAL file has been begun again since. Any synced batch that such a copy removes still shows in the superblock's count, as before.

**What no program can notice** is a copy that was laid over a folder while it had format 7 or 8, or format 9 without `last-commit`. By the proof above, those bytes can equal a sound folder's after a power cut.

**Tests.** `a_backup_without_a_note_of_its_last_commit_is_noticed_over_a_newer_store` passes as it was written. `a_backup_is_noticed_over_a_newer_store_whichever_file_is_left_out`,
`a_backup_from_during_a_checkpoint_allows_that_checkpoint_and_no_later_one` and `either_slot_of_the_superblock_may_rot_just_after_a_checkpoint` are new. The test of the power cut now demands a changed superblock.

**What is left** is listed again as `overlaid-backup`, and `a_recent_backup_without_its_superblock_is_noticed_or_restored` fails. Such a copy replaces only files that the newer store no longer needs.
