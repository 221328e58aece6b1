# Stopping an old mount unmounted the new one

Stopping an old mount's process unmounted its successor.

**Found by** the independent review of 4a7cdd4.

**How it showed.** `umount -l` with a file open, a new mount on the same directory, and then SIGTERM for the old process. The new mount
disappeared, and programs went on writing to the directory beneath it.

**Cause.** The process unmounted by path. `fuser` does the same whenever a session is dropped while its connection is alive.

**Fix.** `mount_point.rs` opens whatever is uppermost at the path, compares its device number with the mount's own, and unmounts through that
descriptor. It also checks that the connection is still alive, because device numbers are used again. The session is never dropped while it is connected.
Removing and replacing a dead mount go through a descriptor too.

`fusermount3` takes only a path. So for anybody but root, a mount that replaces ours in the milliseconds after the check can still be hit.

**Cost.** A mount that is covered by another stays behind as a dead mount when it is stopped.

**Tests.** `lifetime::stopping_a_mount_that_was_taken_off_spares_its_successor` and `stopping_a_mount_spares_another_that_covers_it`.
