# Two gaps in the fence on SQLite's journals, and a false error

**Found by** a model's independent attempt to break [that fence](stale-rollback-journal.md).

**A commit into a removed log.** A machine was paused while it waited for its turn at a database in WAL mode, and lost its shared lock. The other machine closed the database and removed the log. The first went on, and its commits were confirmed and lost.
It had no claim yet, and no exclusive lock, so the fence knew no writer.

**A journal emptied during another machine's rollback.** With the journal in another set, a cut-off writer lost the database's lock and kept the journal's. A rollback writes the database first, and meets the journal's lock only at its end.
The writer could empty the journal meanwhile, which left the database half rolled back, or a confirmed commit undone.

**Fix.** [The general rule](lost-lock-guards-nothing-else.md) closes both, with no further change: each program has lost a lock on the database, and so can change nothing. The model's two cases show that.

**A false `EIO`.** A write to `NAME-wal` failed if another process unlocked `NAME` at that moment. The fence tried to confirm a lock that had been freed. It now ignores the outcome if that writer has ended.

**Tests.** `sqlite_that_is_paused_while_it_waits_for_its_turn_commits_into_no_removed_log`, `a_write_to_sqlites_log_does_not_fail_because_another_owner_unlocks_the_database`,
and the simulator's `a_holder_that_is_cut_off_from_one_locks_set_cannot_change_a_file_that_it_has_locked_in_another`.
