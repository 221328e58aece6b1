# Deleted rows slowed every scan, and kept their room

**Found by** the independent review of 4a7cdd4.

**How it showed.** After ten million `fcntl` calls on one file, all six servers froze for seconds whenever they looked at its locks, also after a restart. And a volume that had been filled with large extended
attributes stayed full when all its files were deleted.

**The cause.** A deletion leaves a marker in the index, which scans must pass. A checkpoint wrote one even for a key that the index never had. Compaction went only by the sizes of levels, so the tiny markers stayed
at the top and never met the rows that they hid.

**The fix.** A commit looks up each key that it deletes. It writes no marker for one that is not there, and counts the bytes of the others, and those by which a row shrinks. When a sixteenth of the rows or of the bytes are deleted, a purge
rewrites the index. An index that opens estimates this from its markers, so existing stores are purged too. A full server says that it is reclaiming meanwhile.

The freeze itself came from scanning a file's locks under the server's mutex. Their keys are now listed in one row, which a checkpoint rebuilds when it changes a lock, so the server makes a point read.

A purge needs room for the rows that stay: the library lets no caller choose which files to merge. So a store keeps as much room as its index takes from all new data, names and attributes. Without that, a disk full
of attributes got nothing back until most were deleted. The estimate of the deleted bytes can be far too high, so a purge that has filled the disk is not repeated until there is more room.

Another program, or a release before format 8, can still leave a disk without that room. The purge then goes in slices: the library merges as many keys as fit, commits them, and punches them out of the old
files. That keeps the markers, so it is only the second choice. The library also kept such files open after deleting them, which cost more room than the purge freed, so the store closes them.
A scan that lasted across a slice made the library stop there and report success, so the rest of the room stayed taken. Nor does the library keep a later compaction from punching what that scan has yet to read. The store now waits for the
earlier reads and goes on, up to 16 times; scans that never pause can still use those up. A slice that outgrows its estimate on a full disk gives an error of its own, which would have stopped the server, and now counts as a full disk.
Reads, scans and commits beside 100 such purges on ext4 and XFS found no wrong row and no error.

Until a purge, a scan can pass markers for a sixteenth of the index's rows, so no scan runs under the server's mutex any more. The lists of unsettled and of quarantined inodes are read in jobs. An inventory that a checkpoint
had overtaken used to be read again. Now each checkpoint leaves the list of its inodes to the inventories that are outstanding, which look just those up.

**The cost.** A kind of row in format 8. A point read for each row that a checkpoint writes or deletes, and a rewrite of the index for each sixteenth that is deleted, both in the background. Reads search more runs during a long purge.
The index counts twice against the disk, beyond a quarter of the reserve. That is next to nothing for large files, a third fewer files of 100 bytes, and half as many attributes.

**The tests.** `listing_a_files_locks_passes_none_that_are_gone`, `deleting_a_row_that_was_never_committed_leaves_no_marker`, `markers_that_an_earlier_program_has_left_are_purged` and `the_room_of_deleted_rows_comes_back_with_no_further_commit`.
For a full disk, `a_disk_that_is_full_of_items_gets_the_room_of_deleted_ones_back` and `a_purge_that_fills_the_disk_leaves_nothing_behind_and_waits_for_more_room`.
`purges_beside_commits_neither_drop_a_row_nor_bring_one_back` compares the index with a map while it is purged and reopened.
`deleted_rows_give_their_room_back_on_a_disk_that_has_none_for_a_copy_of_the_rest`, `a_purge_in_slices_spares_the_rows_of_a_slow_scan_and_then_goes_on`, `no_power_cut_in_a_purge_in_slices_is_taken_for_damage_or_changes_a_row` and `the_room_of_rows_that_have_shrunk_comes_back`.
For the scans, `no_list_of_inodes_passes_a_deleted_row_outside_its_job` and `an_inventory_shows_what_several_checkpoints_have_made_and_erased_since_its_rows_were_read`.
