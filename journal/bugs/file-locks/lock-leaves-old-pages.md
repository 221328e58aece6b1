# A file lock left old pages and an old size

**Found by** the independent review of 4a7cdd4.

**How it showed.** Two machines took turns to commit to one SQLite database with `PRAGMA mmap_size`. Twenty commits succeeded, and 11 rows remained.

**Cause.** The mount emptied the page cache only at `open` and on a new size or mtime. SQLite read its change counter through a mapping, saw the old one, and built on old pages.

**Fix.** Before a lock is reported as granted, the mount has the kernel drop the file's pages, and gives it the file's size. Before an unlock or a conversion, it has the kernel write back the stores
in its mappings, which would otherwise reach the next holder only at `msync`. [A later fix](lock-on-another-file.md) extends this to the other files on the mount.

**Cost.** Each lock adds a `stat`, and a mapped file is read again after it. If that `stat` fails, the call fails, and the lock stays until it is unlocked or its file is closed.

**Tests.** `sqlite_with_a_mapped_database_keeps_the_commits_of_two_machines`, and in `posix/mappings.rs` `a_counter_in_a_mapping_counts_right_under_a_file_lock` and `a_file_lock_brings_the_size_even_just_after_a_stat`.
