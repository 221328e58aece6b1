# Readers starved the truncation of a large sparse file

**Found by** the independent review of 4a7cdd4.

**How it showed.** With six readers on a file of 150,000 extents, a `truncate` on another machine took 100 s.

**Cause.** A truncation counts the stripes that it frees, 2,048 extents to a fetch. Nothing is leased while it waits, so all reads passed through the home's cache. Each 32 MiB of them made the cache
shed, and with the data went the extents that had been fetched so far.

**Fix.** A cache keeps its map of holes while a write waits, or has just been handed back as late.

**Cost.** About 40 bytes for each extent until the write has run. They count towards the cache's size.

**Test.** `readers_do_not_starve_the_truncation_of_a_sparse_file`, in the simulator.
