# With a server down and a disk out of reserve, changes got `EIO`

With a server down and a disk out of reserve, changes got `EIO`. Deletions still fail (open).

**Found by** a model's independent attempt to break the code, with real processes. A second one found that plain writes are enough to spend the reserve.

**How it showed.** One server was dead, and another's disk had 5 MB left. An `unlink` got `EIO` after 25 s, and might or might not have happened.

**Cause.** A store takes no log entry in the last quarter of its reserve. Clients were told only that it had no room for data or names. So the leader sent the deletion, which reached four servers and stayed in doubt.

**Fix.** A server says when it is exhausted. If fewer than five of those that answer are not, the leader refuses a change before it runs. The caller waits for 5 s, which rides out a restart, or for 30 s while space is coming back. Then it gets `ENOSPC`, and nothing has changed.
A mount that misses a server leaves the verdict to the home. A change that may have run already is tried as before, and can still end in `EIO`.

**Cost.** `Space` gains a field, in wire version 19. If a mount and its home each miss a server, a deletion gets `ENOSPC` although another home might have committed it. Writes did so already.

**Tried against the fix.** An independent test by a model filled two disks for 8 s. An unlock was then refused at once, which cost its program all its locks on that file. Unlocks now wait, as they did before.

**What stays** is the known issue `spent-reserve`: such a deletion fails, where it should work. Leaders go on writing while five servers have room, and the sixth learns or repairs those writes until it is exhausted.
We weighed stopping its fragments at half of the reserve, and did not try it. Names would still spend the rest, a rebuild on a full set would have less room, and the files that it had missed could not be deleted either.
A deletion needs five servers that are in sync on the file. A real fix needs a deletion that a server can accept without the file's data.

**Tests.** `a_deletion_that_too_few_disks_can_take_gets_enospc_and_changes_nothing`, `an_unlock_waits_for_disks_that_take_nothing` and `a_deletion_rides_out_a_restart_beside_a_disk_that_takes_nothing`, in the simulator.
`deleting_works_with_a_server_down_after_writes_have_overrun_the_smallest_disk` is expected to fail.
