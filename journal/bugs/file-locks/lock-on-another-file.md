# A lock on one file did not guard a mapping of another

**Found by** whom was not recorded.

**How it showed.** Two machines each added 50 to a counter in a mapped file, under a lock on a separate lock file. The counter ended at 50.

**Cause.** [A lock](lock-leaves-old-pages.md) made only its own file's pages current, and an unlock committed only that file's stores. Nor did a `close` that freed a lock commit any.

**Fix.** Nothing says which files a lock guards, so it now counts for all that are open on the mount and have cached pages. Taking a lock reads the ctime of each, and drops the pages of those that have changed. Before an unlock, a conversion,
or a `close` that frees a lock, the kernel writes back every such file that is open for writing.

A `RELEASE` takes one of the kernel's 16 background slots, which write-backs need too, so it is answered first. Further requests for that file's locks wait until the locks are free.

**Cost.** A lock that fails for this reason may stay granted, if its owner had one on that file already: giving it back could free the older one too.
A `stat` of each such file at every lock, which a lease usually answers. A file that is mapped and open for writing is read again after any unlock on the mount. If the set of any such file is down,
every lock on the mount fails with `EIO` after 5 s, and an unlock waits for its stores for up to 60 s. With 2,000 mapped files, a lock and an unlock took 17 ms on a busy machine, where they took 4 with none.

**Attacks.** The first version granted the lock in such an outage, and dropped the pages that it could not check. Any lock then killed with `SIGBUS` every program that ran from the dead set. Those pages now stay.
Eighteen processes on three mounts stored, wrote, read into the mapping, truncated and counted under a lock file, all in one page, while servers were killed and mounts paused. They lost nothing.

**What is left.** A lock that the mount does not see guards no mapping: one on a directory, or a name made with `O_EXCL`. Such a program must call `msync`.

**Tests.** The six about locks in `posix/guarded_mappings.rs`. The three counters and the read-only mapping failed before, and the one with an outage failed with the first version.
