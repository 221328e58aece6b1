# A writer that missed two servers held its files for as long

**Found by** an independent check of the write lease.

**How it showed.** A mount that wrote behind lost its links to two servers of a sound set. Another machine's `stat` of the file waited for the links.

**Cause.** Four servers still heard the mount, so its lease did not lapse. But it could not commit, and now kept its pieces.

**Fix.** Pieces, and the end of a lease, go through any home that the mount reaches, as an unlock does.

**Cost.** By reasoning, such a mount sends its pieces to each home in turn while the whole set is short of servers.

**Test.** `a_writer_that_misses_two_servers_saves_through_a_home`.
