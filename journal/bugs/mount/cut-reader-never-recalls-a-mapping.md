# A reader that missed a file's home never recalled another machine's mapping

**Found by** an independent check.

**How it showed.** A mount with a read-only credential lost its link to one server, the home of a file that another machine had mapped. Its read hung, and gave `EIO` after 105 s. So did an ordinary mount's with two links cut.

**Cause.** A recall is first only a note at the leader, and the holder was listening at the true home. After a second the reader commits the recall, but these two could not write.

**Fix.** A read-only client may commit a recall, though not the end of a lease. Both go through any home that the client reaches.

**Cost.** Such a read takes a little over a second. By reasoning, a read-only client can now cause one log entry for each lease, as it can with a shared lock.

**Test.** `a_reader_that_misses_the_home_recalls_the_lease_although_it_cannot_write`.
