# The cache held up to 256 times what it counted

**Found by** the independent review of 4a7cdd4.

**How it showed.** Writes of 1 MiB at an offset that advanced by 4 KiB took a mount to 1.5 GiB for one file of 6 MiB. Writes of 256 KiB did the same to a home.

**Cause.** A cached run is a slice of the buffer that was written or fetched. The cache counted the slice, but the slice kept the whole buffer alive. Truncations, holes, fetches that
filled only a gap, and shedding all cut runs in that way. Keys, metadata and the map of a sparse file's holes were not counted at all. And busy inodes, which cannot be forgotten, had 16 MiB each however many they were.

**Fix.** What is cut off a run stays counted as slack. Once there is more slack than data, each run is copied to a buffer of its own. A fetch that fills only a gap is copied at once. The rest is
counted, and busy inodes that fill the cache by themselves share it equally. Shedding had also kept the first 8 MiB of a file that nobody read, as if it were read-ahead.

**Cost.** At most one more copy of each byte that is overwritten.

**Still beyond the limit:** a file's read-ahead of up to 8 MiB, and up to 16 MiB more while calls on that file are waiting.

**Tests.** `the_rest_of_a_write_does_not_keep_its_whole_buffer` and `files_that_are_always_busy_share_the_cache`, in the simulator.
