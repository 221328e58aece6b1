# One ruined inode keeps a rebuild from ever ending

One ruined inode kept a replaced disk from ever catching up.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** While a disk was being replaced, a writer told three servers that an entry was committed. The new store never caught up. At the next replacement two stores had lost data, and every
file of the set refused writes.

**The cause.** Three fragments cannot be copied, and a pass of anti-entropy ended only once it had repaired every inode.

**The fix.** A pass [goes on without](../../../docs/design/healing.md#ruined-inodes) an inode on which it has failed for 20 s, while all five peers were intact, answered, and committed nothing new. A store that has lost data first marks its copy as
partial, so that it never votes with it. `status` calls the set damaged, and names the inode. Repair keeps trying, so the inode heals if it ever can.

**What is left.** A rebuild beside a ruined inode needs all five peers for those 20 s, because a missing one may have the fourth fragment.

**A server that alone was told of a false commit** kept `heal` waiting for good, because it took its peers for ones that may have gone back unnoticed. But a store loses data only across a restart. So the superblock now lists the runs of the peers
that a pass has found not to be behind it. If three of those runs lack a later commit, it is false, and the server repairs its copy from the others at its next pass. The tests are `a_server_that_alone_was_told_of_a_false_commit_gets_in_sync_by_itself` and
`a_false_commit_is_replaced_by_the_true_one_although_its_server_restarts`.

If three peers restart in the ten seconds before that pass, or the store itself loses data, no rule can tell. The six disks are then the same as after a true commit and a rollback of four disks, when this copy must be kept for the day that the right folders return. The server
disputes the inode, `status` names it, and a salvage or an empty folder ends that (`disputed-commit`). `a_salvage_mends_or_removes_an_inode_whose_commit_too_few_servers_have` now stages its dispute with such a restart.

We built two bolder rules, and kept neither. To discard any commit that three peers lack made the known issue's test pass. But in `a_true_commit_is_kept_by_the_one_server_that_has_not_lost_it`, which stages that rollback,
it erased the last trace of an acknowledged write, and the server called itself healthy.

The other rule went by two peers that have kept running, since a true commit misses only one server. It still left the dispute in 3 of the test's 12 cases. Besides, a pass counts as matched although two peers lack an entry, so the commit may be older than the pass, and one of the two may have lost it before.
A stricter pass would seldom end under load, and a power cut would still leave the dispute. The rule discards data, so it stays as it is.

The first form of this fix [took sound inodes for ruined](sound-inode-called-ruined.md).

**The cost.** Two more fields in a server's health.

**The tests.** `disks_can_be_replaced_beside_one_ruined_inode`, `an_old_disk_catches_up_although_it_disputes_a_ruined_inode`, `a_rebuild_does_not_take_a_file_for_ruined_while_peers_are_down` and `a_ruined_inode_is_named`.

"No rule can tell" was too strong: see [what the peers last reported](../../decisions/alibis.md).
