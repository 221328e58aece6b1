# Four old disks, one at a time, bring deleted inodes back

Four old disks in turn brought deleted inodes back.

**Found by** the independent review of 4a7cdd4.

**How it showed.** Four servers went back to their snapshots in turn, and each healed before the next. A removed directory then listed its old entries, and removing those deleted the data of a
living file. With five, a server never finished healing.

**The cause.** Each old store put its copy in quarantine, where it showed as partial, and so no longer counted as a peer without a trace. The fourth found only two such peers, and kept its copy.
The other three then restored theirs, which made a quorum.

**The fix.** A store that is known to have lost data writes the copy off, as a salvage does: it stays on the disk for the day, but shows as absent. And such a store keeps a copy only if two
intact peers have the inode. Otherwise it waits for more peers. We did not let copies in quarantine count as evidence, because an intact store quarantines on evidence that may be wrong, and
three of them would then confirm each other.

**The cost.** Only a salvage restores a copy that has been written off. If the peers turn out to have the inode, repair copies it from them instead. With two peers out of reach, an
old store may not finish healing until one returns.

**The tests.** `a_directory_stays_removed_while_all_six_disks_go_back_in_turn`, `backups_from_any_moment_leave_the_tree_sound_when_restored_in_turn`, and the flaws `QuarantineAsPartial` and
`TrustOnePeer` of the model `lives`.

**Tried against the fix.** 400 seeds of restores amid other faults, with living files in the tree, wrote no living inode off and brought no deleted one back.

**A salvage brought them back.** It began by restoring all copies that had been written off, because an earlier salvage may have kept the wrong side. If five stores had written the same deleted inode off within the last day,
it came back without a name. Format 9 records why a copy was written off. One that healing has **forgotten** is no evidence in a salvage, and is restored only to supply fragments of an inode that the other stores keep alive. Copies that were written off in
format 8 count as a salvage's. The tests are `a_salvage_soon_after_five_restores_brings_no_deleted_file_back` and `a_salvage_takes_fragments_from_a_forgotten_copy_of_a_file_that_it_keeps`.
