# A program went on without its lock through a new mount (fixed for takers and their descendants)

**Found by** a model's independent attempt to break the code.

**How it showed.** A script ran under `flock`. Its mount was killed or stopped, and started again. Another machine took the lock and changed a file. The script then overwrote that change, and exited with 0.
A SQLite connection in `BEGIN EXCLUSIVE` opened its journal by path, and left it hot. The next reader [rolled back](stale-rollback-journal.md) what another machine had committed.

**Cause.** Which processes count on which locks was known only to the mount's process. Calls through the dead mount's descriptors fail, but these programs make none before their change.

**Fix.** Before a mount grants a lock, it notes the file, the taker and a `flock`'s opener in a file in memory. A new mount reads the notes of the volume's dead mounts. If a process is named there, and still has that file open on the dead mount, it and its descendants can change nothing until it closes the file.
The notes stay until they name no such process, so a second restart forgets nothing.

To stop every process that has a descriptor of the dead mount would need no notes. But it would stop each shell and editor that never had a lock.

**Tried against the fix.** An independent test by a model restarted two mounts. A program closed its old file, and opened it anew on a mount that had got the dead one's id in `/proc`. The other mount went on refusing its changes.
A file is now known by its mount's unique id too. Kernels before 6.8 have none, and there such a program must close the new file once. The test is `a_file_that_is_opened_anew_does_not_pass_for_one_of_a_dead_mount`.

**Cost.** One write of 40 bytes to memory at an owner's first lock, and one at its last unlock. While such a process is left, each change reads its caller's ancestors in `/proc`.
A program that has lost any lock, even on a pid file or an idle SQLite database in WAL mode, gets `EIO` for its changes until it closes that file, as after a pause. If the notes cannot be written, the mount warns once, and grants locks without them.

**What is left** is the known issue `remounted-lock`.
- An heir that does not descend from a living taker or opener. The dead mount's list of open files is gone, so it looks like any other process that has the file open.
- Processes that the mount may not trace, such as root's on a user's mount. Nothing would show when they let go.
- A mount that starts while the old one still runs, or that cannot see its notes.

**Tests.** `a_lock_that_is_lost_with_its_mount_stops_its_program_on_the_next_mount` and `new_mounts_stop_each_holder_until_it_closes_its_file_and_no_process_without_a_lock`. `a_lock_that_is_lost_with_its_mount_stops_the_daemon_that_has_inherited_it` is expected to fail.
By hand, a waiter, a process that had left its lock to a child, and the holder of a lock on a live mount all went on.
