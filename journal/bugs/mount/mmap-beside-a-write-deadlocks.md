# An `mmap` beside an overwrite deadlocked its process in the kernel

**Found by** CI, in one of two runs of a test that a model had written for another deadlock. The guard's stacks gave the cause.

**How it showed.** The test's threads stayed in state D for five minutes, until the guard killed their process.

**Cause.** With `FOPEN_PARALLEL_DIRECT_WRITES`, a file's first shared `mmap` waits in `fuse_file_cached_io_open` until the parallel writes are over. It holds
its process's `mmap_lock` meanwhile. A write of that process whose buffer is not resident needs that lock to pin it. No request is under way, so the mount
can do nothing. 0.2.0 sets the flag too.

**Fix.** The flag is gone. Every write now takes the inode's lock alone, as appends, extensions and writes to mapped files already did.

**Cost.** One machine's threads no longer overwrite one file in parallel, so together they get the rate of one. That was not measured.

**Test.** `a_process_that_maps_writes_and_truncates_on_two_mounts_goes_on`, which meets the race only now and then.
