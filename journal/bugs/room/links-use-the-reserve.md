# Links used up the reserve, and then nothing could be deleted

Links used up a full volume's reserve, and then nothing could be deleted.

**Found by** the independent review of 4a7cdd4.

**How it showed.** On a full volume no `link` was refused. After enough of them every server was at its floor, and `unlink` gave `EIO`, also after a restart.

**The cause.** Only writes, births, attributes and allocations checked for room. Links, renames to longer names, file locks and holes within a stripe did not. On a disk of 64 MiB there was a second
cause: a WAL file could grow to 16 MiB before a checkpoint, which is twice that disk's reserve. The test showed a third: on a tiny disk, one step of repacking could take all the room that was left.

**The fix.** Servers announce a second figure, the room for slight growth, which includes the first quarter of the reserve. A vote that lengthens a directory's names checks it, and so do a new file lock and
a hole or truncation that frees no stripe. Removals, unlocks and renames that add nothing never check. And a checkpoint begins once the WAL has a quarter of the free room and a sixteenth of the reserve. A step of repacking moves at most a quarter of the room above the floor.

**The cost.** Those calls can give `ENOSPC`. `Space` has one more field on the wire. A small disk that is nearly full makes more checkpoints.

**The test.** `on_a_full_volume_links_and_locks_run_out_of_room_and_deleting_works`.
