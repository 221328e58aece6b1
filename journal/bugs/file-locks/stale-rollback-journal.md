# A paused machine's SQLite journal undid another machine's commits

**Found by** a model's independent attempt to break the code.

**How it showed.** A machine was paused for 12 s inside a transaction, and lost its lock. Another committed 20 rows. The first went on, and its commit failed, as it should. But the next reader found none of the 20 rows, or a malformed database.

**Cause.** A lost lock stops changes only to the locked file, and SQLite never locks its rollback journal. The first machine filled the journal with the old pages in its cache, and left it behind when its write to the database failed.
The next reader took it for a crashed writer's, and played it back. The first machine could also have emptied or removed another machine's live journal. We had closed this hole only [for WAL mode](../mount/sqlite-wal-across-machines.md), and not under `locking_mode=EXCLUSIVE`, which uses no shared memory. There the late commit even succeeded, and was lost.

**Fix.** The mount knows a writer by its exclusive lock on SQLite's lock bytes. Before the first write, truncation or removal of `NAME-journal` or `NAME-wal` beside that file, it locks the journal, and then confirms the writer's own lock (`ops/journals.rs`).
From there on the journal's lock fences each change, and keeps other machines' writers from the journal. A removal takes only the journal that was locked.

To confirm the database's lock before each change would not do, since the pause can fall between the two. Nor would it do to refuse every change by a process that has lost a lock: the same gap remains, and a request does not always name its process.

**What is left.** This knows only SQLite. [A general rule](lost-lock-guards-nothing-else.md) covers other programs.

**Cost.** Three more small commits in each SQLite transaction: a lock, a confirmation and an unlock. If a machine loses the database's lock and keeps the journal's, as when it is cut off from one set, other writers wait 10 s and get `EIO` until it ends its transaction.

**Tests.** `a_machine_that_has_lost_its_lock_leaves_sqlites_journal_alone`, `sqlite_in_exclusive_wal_mode_cannot_commit_after_another_machine_has_taken_over`, and `sqlite_writers_on_several_machines_take_turns_at_each_kind_of_journal`.
