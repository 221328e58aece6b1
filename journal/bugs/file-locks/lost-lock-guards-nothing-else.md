# A program that had lost its lock could still change other files

A machine that had lost its lock wrote SQLite's journal, and undid others' commits.

**Found by** a model's independent attempt to break the code.

**How it showed.** Machine A began an SQLite transaction and was paused for 12 s. Machine B got the lock and committed 20 rows. A went on, and its commit failed, as it should. But it had first written a rollback journal
of its old pages. The next reader played that back, and none of B's rows was left. In another run the database was malformed.

**Cause.** A [fencing token](../../decisions/file-locks.md#fencing) is checked by the locked inode's leader, so it protected only that inode. SQLite locks `db`, and never `db-journal`. Every program with a separate lock file had the same hole.

**Fix.** Until it lets go, a program that has lost a lock can change nothing on the mount. [The protocol](../../../docs/design/file-locks.md#a-lost-lock-is-a-crash) has the rules, and
[SEMANTICS](../../../docs/guarantees.md#limits-and-exceptions) says which processes are the program.

| Option | Why not, or why |
|---|---|
| Lock `NAME-journal` with the database | [That is done too](stale-rollback-journal.md), and rests on no clock. But it helps only SQLite. |
| Check the lock before each change | The machine can pause between the check and the change. |
| Make each change a transaction with the locked file | Every write under a lock would take two more log entries. |
| Stop the whole machine's changes | One idle holder would stop every other program. |
| **Start each change within the time for which the lock must stand** | The pongs give that time, so it needs no message and no change of the wire. |

**Cost.** A program that has lost any lock, even on a pid file, gets `EIO` for all its changes until it unlocks or closes that file. So do its children. While a locked file's set is out of reach, the holder's changes in other sets fail too.
An `open` with `O_RDWR` reads one file in `/proc`. While some lock on the mount is lost or in doubt, every change reads a few. A lock is in doubt once five of its servers have each been out of touch for 6 s, as after a slow rolling restart. Its program's next change ends that with one write.

**What is left.** [Four mistakes in this fix](lost-lock-wrong-processes.md) have been mended since. So have [orphans](lost-lock-heirs.md), and [a change that is under way when a lock is given up](change-outlives-its-lock.md).
A server that the holder calls is not stopped, since nothing tells the mount who works for whom. This is the known issue `lost-lock-helpers`.

**Tests.** `posix/lost_locks.rs` and `sqlite_with_a_rollback_journal_undoes_no_commit_of_the_machine_that_has_taken_over` failed before. The simulator's `guarded_changes.rs` pauses or cuts off a holder in the middle of its calls, and fails if the lock is checked only when a call begins.
By hand, SQLite was stopped before each system call of a transaction, in three journal modes and both locking modes, and its mount was paused or cut off.
