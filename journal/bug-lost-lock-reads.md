# A program that only reads is never told of its lost lock (open)

**Found by** an independent tester.

**How it shows.** A mount is paused for over 6 s amid a SQLite `SELECT`. Another machine takes the lock, and moves money between two accounts. The `SELECT` gives a total that the database never had, and its unlock succeeds.

**Cause.** Only changes [confirm their program's locks](bug-lost-lock-guards-nothing-else.md). A read asks nothing, and the unlock of a lost lock succeeds, so that the program can start afresh.

**What we tried.** A read confirmed its program's locks on that file once it had its bytes, as a change does before it starts. The test below then passed, and the `SELECT` failed. We left it out for three reasons.
- SQLite takes `EIO` from a read for damage, and said "database disk image is malformed" of a sound database. A program may then discard it. Another error number might do.
- A lock that is in doubt is confirmed by a write. So its holder could not read from a read-only set. We saw that in the code, and have not run it.
- The histories' model excuses no failed read after a loss, and would have to.

It would also leave other files, mappings and `sendfile`.

**Test.** `a_program_that_has_lost_its_lock_does_not_read_the_next_holders_changes`, which is expected to fail.
