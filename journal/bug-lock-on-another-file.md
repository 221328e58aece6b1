# A lock on one file did not guard a mapping of another

**How it showed.** Two machines each added 50 to a counter in a mapped file, under a lock on a separate lock file. The counter ended at 50.

**Cause.** [A lock](bug-lock-leaves-old-pages.md) made only its own file's pages current, and an unlock committed only that file's stores. Nor did a `close` that freed a lock commit any.

**Fix.** Nothing says which files a lock guards, so it now counts for all that are open on the mount and have cached pages. Taking a lock reads the ctime of each, and drops the pages of those that have changed. Before an unlock, a conversion,
or a `close` that frees a lock, the kernel writes back every such file that is open for writing.

A `RELEASE` takes one of the kernel's 16 background slots, which write-backs need too, so it is answered first. Further requests for that file's locks wait until the locks are free.

**Cost.** A `stat` of each such file at every lock, which a lease usually answers. A file that is mapped and open for writing is read again after any unlock on the mount. If the set of any such file is down,
every lock on the mount waits for that `stat` to fail, the file loses its pages, and an unlock waits for its stores for up to 60 s.

**What is left.** A lock that the mount does not see guards no mapping: one on a directory, or a name made with `O_EXCL`. Such a program must call `msync`.

**Tests.** The five about locks in `posix/guarded_mappings.rs`. The three counters and the read-only mapping failed before.
