# Deleted rows slowed every scan, and kept their room

**How it showed.** After ten million `fcntl` calls on one file, all six servers froze for seconds whenever they looked at its locks, also after a restart. And a volume that had been filled with large extended
attributes stayed full when all its files were deleted.

**The cause.** A deletion leaves a marker in the index, which scans must pass. A checkpoint wrote one even for a key that the index never had. Compaction went only by the sizes of levels, so the tiny markers stayed
at the top and never met the rows that they hid.

**The fix.** A commit looks up each key that it deletes. It writes no marker for one that is not there, and counts the bytes of the others. When a sixteenth of the rows or of the bytes are deleted, a purge
rewrites the index. An index that opens estimates this from its markers, so existing stores are purged too. A full server says that it is reclaiming meanwhile.

The freeze itself came from scanning a file's locks under the server's mutex. Their keys are now listed in one row, which a checkpoint rebuilds when it changes a lock, so the server makes a point read.

**What is left.** A purge needs room for the rows that stay. On a full disk whose index is larger than half the reserve, room comes back only once most rows, or some file data, have been deleted. The library lets no caller
choose which files to merge, and its own choice can move markers to the last level without dropping them. `deleted_rows_give_their_room_back_on_a_disk_that_has_none_for_a_copy_of_the_rest` shows this, and is expected to fail.

**The cost.** A kind of row in format 8. A point read for each deleted row, and a rewrite of the index for each sixteenth that is deleted, both in the background. Reads search more runs during a long purge.

**The tests.** `listing_a_files_locks_passes_none_that_are_gone`, `deleting_a_row_that_was_never_committed_leaves_no_marker`, `markers_that_an_earlier_program_has_left_are_purged` and `the_room_of_deleted_rows_comes_back_with_no_further_commit`.
