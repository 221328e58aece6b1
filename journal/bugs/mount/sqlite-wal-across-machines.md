# SQLite's WAL mode lost commits across machines

**Found by** the independent review of 4a7cdd4.

**How it showed.** Two machines took turns to commit to a database in WAL mode. Twenty commits succeeded, and 10 rows remained.

**Cause.** SQLite's processes share the log's index by mapping the `-shm` file, and read and change it with memory barriers alone. No request tells the mount when, so each machine had an index of its own.

**Fix.** A refusal. Every connection tests and locks byte 128 of that file before it maps it, and keeps the lock until it closes. On such a call, on a file whose name ends in `-shm`, the mount first takes an exclusive lock
for the whole machine, and keeps it until those open files are closed. On any other machine the test then finds an exclusive lock, and the lock gives `ENOLCK`. SQLite tries for 10 s and reports "locking protocol", and the mount logs the reason.
Copies and backups take no such lock, and are not affected.

Refusing every shared mapping would have broken linkers, and SQLite on one machine. The kernel reports no `mmap`, so each program that uses a mapped file as shared memory must be recognised by its locks, as [LMDB](lmdb-across-machines.md) is too.

An attack on this fix paused the first machine in the middle of a transaction, until a second had taken over and committed. The first then wrote its commit over the second's, since a lost lock stops changes only to the locked file, and SQLite
never locks the log. The mount now claims the `-wal` file together with the index, so that commit fails. A takeover after a `close`, a killed process or a killed mount was right from the start.

**Cost.** One machine at a time can have a database open in WAL mode.

**Test.** `sqlite_in_wal_mode_works_on_one_machine_at_a_time` and `sqlite_in_wal_mode_cannot_finish_a_commit_after_another_machine_has_taken_over`.

**Since then,** [page leases](../../decisions/page-leases.md) have replaced the handling of cached pages. That entry says what is left.
