# A program that only reads was never told of its lost lock (fixed for the locked file)

A program that only reads is never told of its lost lock (fixed for the locked file).

**Found by** a model's independent attempt to break the code.

**How it showed.** A mount was paused for over 6 s amid a SQLite `SELECT`. Another machine took the lock, and moved money between two accounts. The `SELECT` gave a total that the database never had, and its unlock succeeded.

**Cause.** Only changes [confirmed their program's locks](lost-lock-guards-nothing-else.md). A read asked nothing, and the unlock of a lost lock succeeds, so that the program can start afresh.

**Fix.** Once a `read` has its bytes, it confirms the reader's locks on that file, as NFS does. A lock that the pongs vouch for needs nothing more. For one in doubt, a `TestFileLock` names its token. Our first try used a `stat`, which the cache can answer with no look at tokens.
A change must give such a lock a new serial, but that is a write, and would fail these reads while two servers are down.
The error is `ENOLCK`. With `EIO`, SQLite reported a sound database as malformed.

The rules for changes guess that whoever has the locked file open may have inherited the lock. Every reader has it open, so reads have narrower rules. The request names its open file and the owner of its `fcntl` locks, and either may be the lock's. Otherwise the reader must descend from the taker.

**Cost.** One search of a hash table for each `read`, and a look at the pongs for each owner of locks on that file. While one of those is in doubt, its program's reads add that test, and others' reads walk their ancestors in `/proc`.

**What is left** is the known issue `lost-lock-reads`.
- Reads of other files go on. To fail them would leave a program that has lost the lock on its pid file, and all its descendants, unable to read anything on the mount.
- Mappings, `sendfile` and `splice` use cached pages, which all processes share and which ask the mount nothing.
- In `exec 9<file; flock 9; cat file`, the taker has exited and `cat` has an open file of its own.

**Tests.** `a_program_that_has_lost_its_lock_does_not_read_the_next_holders_changes` and `a_lost_lock_of_any_kind_stops_its_programs_reads_until_the_unlock_and_nobody_elses`. The first has a twin for another file, which is expected to fail.
The checker of histories now accepts `ENOLCK` from a read, but only in a process that may have lost a lock on that file.
