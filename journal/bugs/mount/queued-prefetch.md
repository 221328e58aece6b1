# A prefetch kept a `flock` beyond its last `close`

**Found by** a model's independent attempt to break the code.

**How it showed.** A program locked a file, prefetched 3 GB of it, and was killed. `LOCK_NB` was refused for 3 s more.

**Cause.** The kernel releases a file only after its last read, and the mount has [all of a prefetch's reads in a queue](prefetch-flood.md). The kernel's old limit on such reads [lost data](../file-locks/late-release.md), so it stays lifted.

**Fix.** The `close` of a locked file now fails the queued reads of the closing thread, and those of threads that have exited. It then waits for the few that are under way, for 5 s at most.
None of those threads can be waiting for a read, so these are all reads ahead. Their failure reaches no program: whoever needs such a page reads it again. So the mount need not know whether the `close` is the last.

**Cost.** Any `close` of a locked file ends that thread's prefetch, even if a mapping or another descriptor stays. The kernel then reads those pages one at a time.

**The second fix** replaced that one: [`FUSE_ASYNC_READ` is off](../../decisions/kernel-modes.md), so no read outlasts its call. The first had left these cases:
- A read does not say whether its thread is waiting for it, and a fault whose read fails gives `SIGBUS`. So the reads of another live thread, or of a hidden caller, must go on.
- `munmap` sends no request.
- On a mount without privilege, the kernel holds back the reads beyond its limit of some thousands. They come after the `close`.

**Tests.** In `posix/guarded_mappings.rs`, those that begin with `a_flock_goes_with`, and `a_close_that_ends_a_prefetch_leaves_the_bytes_and_the_lock_to_other_descriptors_and_mappings`.
