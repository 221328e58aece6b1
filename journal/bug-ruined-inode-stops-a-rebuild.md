# One ruined inode keeps a rebuild from ever ending

**How it showed.** While a disk was being replaced, a writer told three servers that an entry was committed. The new store never caught up. At the next replacement two stores had lost data, and every
file of the set refused writes.

**The cause.** Three fragments cannot be copied, and a pass of anti-entropy ended only once it had repaired every inode.

**The fix.** A pass [goes on without](../docs/PROTOCOL.md#ruined-inodes) an inode on which it has failed for 20 s, while all five peers were intact, answered, and committed nothing new. A store that has lost data first marks its copy as
partial, so that it never votes with it. `status` calls the set damaged, and names the inode. Repair keeps trying, so the inode heals if it ever can.

**What is left.** A rebuild beside a ruined inode needs all five peers for those 20 s, because a missing one may have the fourth fragment. A server that has a commit which three intact peers lack still
disputes it, as it must if those peers have gone back unnoticed. That no longer keeps it from catching up with the rest, but `heal` waits for it. `status` names that inode too, and its advice, to give the server an empty folder, ends the dispute. So does a salvage. Nothing ends it unasked, because no server can tell the two cases apart;
`a_server_that_alone_was_told_of_a_false_commit_gets_in_sync_by_itself` shows the wait. The first form of this fix [took sound inodes for ruined](bug-sound-inode-called-ruined.md).

**The cost.** Two more fields in a server's health.

**The tests.** `disks_can_be_replaced_beside_one_ruined_inode`, `an_old_disk_catches_up_although_it_disputes_a_ruined_inode`, `a_rebuild_does_not_take_a_file_for_ruined_while_peers_are_down` and `a_ruined_inode_is_named`.
