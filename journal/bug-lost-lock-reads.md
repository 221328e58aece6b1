# A program that only reads is never told of its lost lock (open)

**Found by** an independent tester.

**How it shows.** A mount is paused for over 6 s amid a SQLite `SELECT`. Another machine takes the lock, and moves money between two accounts. The `SELECT` gives a total that the database never had, and its unlock succeeds.

**Cause.** Only changes [confirm their program's locks](bug-lost-lock-guards-nothing-else.md). A read asks nothing, and the unlock of a lost lock succeeds, so that the program can start afresh.

**What a fix needs.** A read would confirm its program's locks once it has its bytes, as a change does before it starts. That leaves mappings and `sendfile`, whose cached pages ask the mount nothing.

**Test.** `a_program_that_has_lost_its_lock_does_not_read_the_next_holders_changes`, which is expected to fail.
