# Three bugs after a lost page lease

The simulated kernels had never been paused for so long that another machine ended their exclusive lease.
The tests in `crates/fuse/src/tests/lost_leases.rs` do that, and each failed first.

## A truncation hung

This was the known issue `hung-truncation`. A hole hung in the same way.

**Cause.** The truncation held the lease until it had returned, and waited for a locked page. That page's page-in was given the
same lease, which the leader refused, for 60 s. No other lease could be taken while the first was held.

**Fix.** A lease that is known to be lost ends once its pages are gone, and its holds pass to the next one. No old page is
written back under the new lease, because the old one stays until the last write-back has failed.

**What that opened.** The kernel zeroes a hole in the page cache whenever its caller gets the page. Under a new lease, that page can have
bytes that another machine has written into the hole since. A store would commit the zeroes. Such a page-in now waits 0.2 s for the call to
return, and then fails, since nothing else unlocks a page without filling it. A fault tries again, and gets `SIGBUS` if it
keeps beating the hole to the page's lock. To punch the hole again would be wrong, as its call may have returned long ago.
To kill the node instead would turn one `SIGBUS` into one for each of its programs. So this stays, as `fault-beside-a-hole`.

## Stores zeroed another machine's appends

**How it showed.** A mount was paused while another appended 100 bytes. It then stored into the first byte of the file and synced, 50 times.
All 100 bytes were zero afterwards.

**Cause.** A page was served if the kernel's size reached its end, *or the size that the mount knew*. The mount had missed the notices, so
it knew an old one. A write-back zeroes a page beyond the kernel's size, the later raise brought those zeroes inside the file, and the next write-back committed them.

**Fix.** A page-in that finds more bytes than the mount knows of reads the size again.

**Wrong guesses.** Our first five tests passed on the old code. An `mmap` that empties the cache first lets the size go ahead, which saves it.
The first append's notice waits in the socket. And the mount usually reads the size again sooner than it takes a lease. The bug needs other
files to catch up with first, and those must have changed, or their reads come from the cache. The test has 1,500.

## A mount that was cut off kept an old end

**Cause.** A mount that loses touch raises each size, so that the kernel asks. It rightly spared a file under the exclusive lease, but did not
come back to it when that lease ended. `sendfile` then stopped at the old end after another machine's append.

**Fix.** The end of the lease looks again. That alone also passes the test of the zeroed appends.
