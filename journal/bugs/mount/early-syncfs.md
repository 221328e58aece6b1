# Before Linux 6.18, `syncfs` saved neither writes nor stores

**Found by** a review. The manual excepted only stores, and promised it for writes.

**Cause.** Such a kernel sends `FUSE_SYNCFS` only to a `fuseblk` mount, and [we do not mount as one there](../../decisions/fuseblk.md).

**Fix for writes.** A mount that will not hear of `syncfs` answers no write early.

**Cost.** Write-behind gains nothing on those kernels.

**Stores stay open,** as the known issue `early-syncfs`. The kernel starts their write-backs and waits for none, so the mount has no request to hold. The one cure is `fuseblk`, on which those kernels make each `close` wait
for its `RELEASE`. The fd keeper closes files for a mount that may be paused, so that could hang it while it must drop pages. We have no such kernel, and did not try.

**Tests.** `no_write_returns_early_on_a_kernel_that_keeps_syncfs_from_the_mount`, and for stores `a_syncfs_on_an_old_kernel_waits_until_stores_are_saved`. Both use a mount that takes its kernel for an old one.
