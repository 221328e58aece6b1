# Another machine's truncation zeroed bytes that were already in a pipe

**Found by** a model's review of the kernel's limits, with a script on real mounts.

**How it showed.** A program spliced `12345678` into a pipe. Another machine cut the file to four bytes, and the pipe gave `1234` and four zeroes.

**Cause.** A pipe holds the cached page itself, and the kernel's cut zeroes the end of a page in place. The mount awaited the drop of the pages
before it raised a size, but not before it lowered one.

**Fix.** It awaits the drop before both. A page that has left the cache is not cut.

**Wrong turn.** At first that held for every file. A busy mapping then faults again between the drop and the cut, the page-in waits for the leader, and
the cut is put off. In the simulator, at least 4 of 40 seeds confirmed a notice before the kernel had its new mode. Appenders would meet more lookalike sizes.

**What is left.** The cut does not wait if the file is also open to append here, or if its permissions change in the same notice.
A truncation on the same machine still zeroes the page, as on ext4. The cure for all three is to take the kernel's locks before the commit.

**Cost.** The drop and the cut no longer overlap.

**Test.** `another_machines_truncation_spares_what_is_in_a_pipe`.
