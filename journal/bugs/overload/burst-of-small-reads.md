# A burst of small reads froze servers

Thousands of small reads of one file froze its home's server for a minute.

**Found by** the independent review of 4a7cdd4.

**How it showed.** 15,000 reads of one byte each, far apart in a sparse file, kept a server from answering anybody for 19 to 66 s. A
read-only credential could send them, and so could an ordinary user with enough threads.

**Cause.** Each batch repeats the wants of all waiting calls, and each want was compared with a set that was built from all fetches under way. So
every batch took quadratic time, under the home's mutex.

**Fix.** An inode has about 128 fetches under way at most, and further wants are dropped at once. They come again with the next batch, oldest first.
Only fetches that overlap a want go into its set. Under a steady flood of reads, a write that needed a fetch then got its turn only as its 2.4 s at the home ran out. So writes' wants go first.

**Cost.** An inode's 129th concurrent fetch starts a round trip later.

**Tests.** `one_burst_of_forwarded_reads_freezes_no_server`, and `a_write_does_not_wait_for_the_fetches_of_a_flood_of_reads`.
