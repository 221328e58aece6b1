# A lock from the end of a file covered other bytes

**Found by** a model's check of a record of calls on real mounts.

**How it showed.** Two machines both got an exclusive lock on a log's last 100 bytes. One of them covered 19,700 to 19,800 of 21,000.
That took racing appends, or a cut of 1.5 s with the file open only to write.

**Cause.** The kernel counts `SEEK_END` from its own size, and sends only the result. The mount doubted only ranges beyond 4 GiB.

**Fix.** If the kernel's size may be false, the mount reads the caller's `struct flock`, and counts from the true end itself. The kernel keeps no record of
such a lock, so nothing disagrees. Our first fix refused the call with `ENOLCK`, which no program repeats.

**What is left.** A 32-bit program's arguments are not decoded, so its lock still counts from the kernel's size.

**Cost.** In a gap or a race, each `fcntl` lock takes a look at `/proc`.

**Tests.** `a_lock_counts_from_an_end_that_its_kernel_has_missed` and `so_does_that_of_a_racing_appender`.
