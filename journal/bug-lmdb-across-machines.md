# Two machines could use one LMDB database at once

**How it showed.** Two machines each set out to add 100 to a counter in one LMDB database, a transaction at a time. Only one finished, with the counter 106 higher.

**Cause.** LMDB keeps its writers' mutex and its table of readers in a mapped lock file, and changes them with no call that the mount would see. Each machine had a copy of its own.

**Fix.** A refusal, as for [SQLite's WAL mode](bug-sqlite-wal-across-machines.md). Every user of such a table holds a shared lock on its first byte. When that lock is granted on a file that starts with LMDB's magic number, the mount claims the file for
its machine, and the data file with it. If another machine still has the claim after a second, the lock is given back and the call fails with `ENOLCK`. No other file is affected, whatever its name.

**Cost.** One machine at a time can have a database open, even only to read it. With `MDB_NOLOCK` and a file lock of its own, a program works on many.

**What is left.** A program that shares memory through a file and takes no lock at all, such as Berkeley DB's environments, cannot be recognised, because the kernel reports no `mmap`.

**Tests.** `lmdb_works_on_one_machine_at_a_time` and `lmdb_cannot_commit_after_another_machine_has_taken_over`, which make LMDB's calls, and failed before.
