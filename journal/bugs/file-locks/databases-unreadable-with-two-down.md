# With two servers down, SQLite could not read

**Found by** a model that ran real programs on real mounts.

**How it showed.** A shared lock got `EROFS`, and SQLite reported a disk error, while plain reads worked.

**Cause.** A lock is a commit, which takes five servers.

**Fix.** From level 3, such a lock is [unrecorded](../../decisions/unrecorded-locks.md) until there are five. Starting a program needed no change.

**Cost.** The decision lists it.

**Tests.** `a_reader_gets_its_shared_lock_with_two_servers_down` and the next, and `tests::unrecorded_locks` of the mount. We saw them fail without the fix, except two that only guard exclusion and the older levels.
