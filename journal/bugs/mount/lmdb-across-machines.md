# Two machines could use one LMDB database at once

**Found by** whom was not recorded. It had been a stated limit of the fix for [SQLite's WAL mode](sqlite-wal-across-machines.md).

**How it showed.** Two machines each set out to add 100 to a counter in one LMDB database, a transaction at a time. Only one finished, with the counter 106 higher.

**Cause.** LMDB keeps its writers' mutex and its table of readers in a mapped lock file, and changes them with no call that the mount would see. Each machine had a copy of its own.

**Fix.** A refusal, as for [SQLite's WAL mode](sqlite-wal-across-machines.md). Every user of such a table holds a shared lock on its first byte. When that lock is granted on a file that starts with LMDB's magic number, the mount claims the file for
its machine, and the data file with it. If another machine still has the claim after a second, the lock is given back and the call fails with `ENOLCK`. No other file is affected, whatever its name.

**Attacks.** Two broke the first version.

- A program kept trying to open a database whose machine had been paused. That machine's locks ran out during one of the waits, and the program took the claim over. But it had not been the first user, so it trusted the table,
  whose stores had never been written back. After 21 commits it read the 20th, and its next transaction had the number 1. A user whose try for the exclusive lock has met another machine is now refused at once. Its next attempt starts the table afresh.
  For the same reason, the claim always goes to a first user, which has the data file open by then.
- The claim was a `flock`, so a program that took a `flock` of its own on the data file was refused on a single machine. It is now a record lock on a byte beyond any offset that a program can name.

**Cost.** One machine at a time can have a database open, even only to read it. With `MDB_NOLOCK` and a file lock of its own, a program works on many.

**What is left.** A program that shares memory through a file and takes no lock at all, such as Berkeley DB's environments, cannot be recognised, because the kernel reports no `mmap`.
Nor does it report a load or a store once it has the page, so the mount cannot order them. That is the known issue `shared-memory`.

**Tests.** The four `lmdb_*` in `posix/guarded_mappings.rs`, which make LMDB's calls. Two failed before, and the other two with the first version.
