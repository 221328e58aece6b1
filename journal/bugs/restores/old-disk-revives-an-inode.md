# One old disk brings a removed directory back

One old disk brought a removed directory back.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A server was backed up while two others were down during a `mkdir`. Long after the directory's removal, that backup was restored. The directory was alive again,
without a name, and a file that was moved into it was lost. A second old disk with a higher version of the inode then never healed.

**The cause.** The backup held the birth as a recovery entry that was only prepared. Repair set only committed copies aside, so the old store voted with it. Garbage collection
took it for a stuck tail, a recovery adopted it from its single holder, and five blank logs accepted it. If the entry was an ordinary one, the recovery started a new log of an
unborn inode, whose low versions could not displace another stale copy.

**The fix** has [four rules](../../../docs/design/healing.md#deleted-inodes-stay-deleted).

- A store that has lost data sets prepared copies of a forgotten inode aside too, and its garbage collection leaves an inode alone until it votes on it.
- A recovery does not adopt a birth that four servers lack, and waits if it is on one of only four. This covers an intact store that has a stale entry.
- A recovery that keeps no birth writes the deletion itself.
- A tombstone, or a deletion that is decided, replaces a living copy of any version. The first form of this rule spared a copy with a later recovery entry. In one of 2,500 random
  runs that copy then voted, its peers put their prepared deletions in quarantine, and too few were left to settle the inode.

**The cost.** With two servers down, an inode is unreadable if its birth is on just one of the other four, as a recovery entry. That takes a dead creator, and then a recovery that died too.

**The tests.** `one_old_disk_does_not_bring_a_removed_directory_back`, `a_second_old_disk_heals_after_the_first_has`, `a_birth_is_never_adopted_from_one_server_among_blank_ones`,
`backups_from_any_moment_leave_the_tree_sound_when_restored_in_turn`, and the model `lives`.
