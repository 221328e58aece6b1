# A power cut during a checkpoint made a server discard its store

**Found by** the independent review of 4a7cdd4.

**How it showed.** On ext4, after about one power cut in 300 under very frequent checkpoints, the index did not open and the store was set aside as damaged.

**The cause.** The index's library appended each change to a log of edits, and forgave a last edit only if it was too short. ext4 can make an append's length durable before its bytes, which then read as zeros.

**The fix.** Each change now writes a whole manifest, syncs it and renames it. If a format 7 folder's log ends in a bad edit with no good one after it, that edit is cut off: its commit never
returned, so the WAL still has all of it.

Two relatives are fixed too. A power cut during the first write of the superblock made a new store call itself damaged. And a crash between setting a store aside and writing the next identity left
a folder that had to be formatted by hand.

**The cost.** A manifest, a rename and a sync of the folder for each checkpoint and compaction, in the background.

**The tests.** Two use a real ext4 on a loop device, and drop all that is not synced. `no_power_cut_on_ext4_is_taken_for_damage_or_loses_a_row` stops the index at each of its syncs, and
`what_was_synced_survives_power_cuts_on_ext4` stops a whole store at random. The rest of `power_cuts` has the relatives, and `a_torn_edit_of_the_index_is_dropped` has format 7.

**Tried against it.** Volumes of format 7 were stopped, killed and cut from power under load, and the power was cut again while the new program started. All opened, with every acknowledged write.
