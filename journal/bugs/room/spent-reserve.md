# With a server down and a disk out of reserve, changes got `EIO`

**Found by** a model's independent attempt to break the code, with real processes. A second one found that plain writes are enough to spend the reserve.

**How it showed.** One server was dead, and another's disk had 5 MB left. An `unlink` got `EIO` after 25 s, and might or might not have happened.

**Cause.** A store takes no log entry in the last quarter of its reserve. Clients were told only that it had no room for data or names. So the leader sent the deletion, which reached four servers and stayed in doubt.

**Fix.** A server says when it is exhausted. If fewer than five of those that answer are not, the leader refuses a change before it runs. The caller waits for 5 s, which rides out a restart, or for 30 s while space is coming back. Then it gets `ENOSPC`, and nothing has changed.
A mount that misses a server leaves the verdict to the home. A change that may have run already is tried as before, and can still end in `EIO`.

**Cost.** `Space` gains a field, in wire version 19. If a mount and its home each miss a server, a deletion gets `ENOSPC` although another home might have committed it. Writes did so already.

**Tried against the fix.** An independent test by a model filled two disks for 8 s. An unlock was then refused at once, which cost its program all its locks on that file. Unlocks now wait, as they did before.

**What stayed** was that such a deletion failed, where it should work. Leaders go on writing while five servers have room, and the sixth took those writes until it was exhausted.

**The second fix** has two halves, and neither is enough alone.

1. *A server that no quorum needs keeps its reserve.* Leaders leave it out once it has no room for names, if the other five have. By itself it learns and repairs fragments
   until five eighths of the reserve are left, and other changes until a half is. To stop at the reserve's edge would have kept a disk like its peers' from being rebuilt in a full set.
2. *A server that a quorum needs catches up without the data.* The file that overran the disk is the one to delete, and that takes five servers in sync on it. So when a leader says
   that it lacks a quorum, the repair stores the versions of the missing stripes and no fragments, as if those were damaged. They are on five other servers. The stripes of a recovery entry that is not yet committed are
   copied in full. The copy becomes whole only once the superblock lists the damage, so `heal` waits for the fragments across a power cut.

We had first looked for a special deletion that a server could accept while behind. But an unlink is a vote, a resolve and a collection, and a rename or a truncation needs the same. Damaged stripes were a state that every reader knew already.

**Cost.** The first change to such a file waits for a superblock. A server that is this full does not replace a rotten fragment until it has room.

**What no server can mend** is a disk that another program fills to its last block. It can store no deletion, so it counts as a server that is down. A file of ballast was not built: a program that is still writing would take its room too.
Nor was a deletion that goes only into the room which the WAL's files already have. No checkpoint could follow on that disk, so it would free nothing there, and the set still could not write. `status` now calls such a set read-only, and names the disk.

**Tests.** `a_deletion_that_too_few_disks_can_take_gets_enospc_and_changes_nothing`, `an_unlock_waits_for_disks_that_take_nothing` and `a_deletion_rides_out_a_restart_beside_a_disk_that_takes_nothing`, in the simulator.
For the second fix: `deleting_works_with_a_server_down_after_writes_have_overrun_the_smallest_disk`, `the_file_that_has_overrun_a_disk_can_be_deleted_or_cut_with_another_server_down`
and `a_server_that_has_voted_without_a_files_fragments_is_not_in_sync_until_it_has_them`.
