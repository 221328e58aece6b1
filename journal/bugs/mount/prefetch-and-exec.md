# A prefetch and an `execve` could deadlock the mount

**Found by** reading, for [another fix](queued-prefetch.md). Linux 7.3 does not show it, and we have not run it on an older kernel.

**How it showed.** With a FIFO mounted over a thread's `/proc/TID/syscall`, one `posix_fadvise` by that thread stopped the whole mount.

**Cause.** For each read for the page cache, a task read that file, to learn whether the caller is `sendfile`. But a thread does not wait for a read ahead, and may have gone on to `execve`.
On older kernels the file [then waits for the mount](reading-proc-deadlocks.md) to answer a `FLUSH`, while no other task can run.

**Fix.** A pool of threads reads the file for these reads. After 5 s the caller counts as hidden. A `close` within an `execve` waits only 0.4 s for the rest of its prefetch.

**Cost.** Two changes of threads for each read for the page cache, other than those of a descriptor that `sendfile` is known to use.

**Test.** `the_mount_goes_on_while_it_cannot_read_a_prefetchers_call`.
