# A second machine got into an SQLite database while `find` ran

**Found by** a model's independent attempt to break the code.

**How it showed.** One machine had databases open in WAL mode, and a second kept trying to open them. While `find` ran on the second, it got in within seconds. Of 19 confirmed commits, 11 remained.

**Cause.** The mount knows [SQLite's shared memory](../mount/sqlite-wal-across-machines.md) by its name. It took that name from the table of paths that is kept for the log, where any other inode can push an entry out between a lookup and its `open`.
It found the `-wal` file, and LMDB's data file, by the same strings.

**Fix.** Such a name is kept with the kernel's node, for as long as the kernel has that node. The file for commits is looked up in the same directory. Only the log and `sixfold top` use the table of paths now.

**Cost.** One more lookup when a database is opened.

**Test.** `sqlite_is_kept_out_although_the_mount_has_looked_up_many_other_files`.
