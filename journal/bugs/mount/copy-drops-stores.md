# `copy_file_range` dropped stores to the same page

**Found by** the independent review of 4a7cdd4.

**How it showed.** While one program copied a record into a page, 263 to 283 of another's 300 stores to other bytes of that page were missing after `msync`.

**Cause.** After a copy by the mount, the kernel discards every page that the copy has touched, dirty or not.

**Fix.** If a copy covers part of a page, and the target is open for reading and writing on this machine, the mount answers `EOPNOTSUPP`. The kernel then makes the copy itself with a plain write, which keeps the stores.
The source's pages are dropped first, so that it copies fresh bytes. Programs see no error. An `open` for reading and writing that comes during such a copy waits until the copier has woken.
An earlier version only wrote the stores back before the reply, and lost one in 300 on a busy machine. If `/proc` hides the copier, or shows it waiting in the kernel, the `open` waits for the inode's lock, which the copier has until it has finished.

**Cost.** Such copies go through the page cache, in writes of 64 KiB.

**Tests.** The two `a_copy_into_a_page_leaves_the_stores_*`, and `a_hidden_callers_copy_leaves_the_stores_of_a_program_that_opens_the_file_meanwhile`.
