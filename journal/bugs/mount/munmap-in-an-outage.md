# `munmap` in an outage dropped its stores

**Found by** the independent review of 4a7cdd4.

**How it showed.** With two servers of the set paused for 12 s, `munmap` returned 0, and the stores were gone.

**Cause.** The write-back was refused with `EROFS`. The kernel then takes the page for clean, and `munmap` cannot fail.

**Fix.** A write-back that fails for want of servers is tried again, until the outage has lasted 60 s. After that, or on a full set, the mount logs the loss, and the kernel reports it to the next `msync`, `fsync` or `close` of the file on this machine.
The limit is there because a caller that waits for a write-back cannot be killed.

**Cost.** In an outage `msync`, `munmap`, `close` and an unlock of a file with such stores wait for up to 60 s, where they failed after 5. The mount commits 16 write-backs at a time,
so many of them can hold up those of other files for as long. A try that was cut short may have landed, and then the same stores are committed twice.

**Attacks.** In an outage that did not end, `munmap` returned after 68 s. The mount logged the loss, and `fsync` failed with `EROFS` on each open descriptor.

**Test.** `stores_that_are_unmapped_in_an_outage_are_committed_after_it`.
