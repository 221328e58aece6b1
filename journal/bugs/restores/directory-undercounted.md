# Dropping an entry under a false key left a directory counting too few

Dropping an entry under a false key left a large directory counting too few.

**Found by** reading the code, in a review. The simulator then showed it.

**How it showed.** A faulty writer stores an [entry under a false key](../security/entry-under-a-false-key.md), and does not count it. After a listing had dropped that entry, a directory of 300 files counted 299. `rmdir` goes by that count, so it would have removed the directory with its last file.

**Cause.** The drop took its entries off the count, and checked the result only against the one page that it had read.

**Fix.** It counts the whole directory. One with 16,384 entries or more keeps its count.

**Cost.** A drop reads up to 64 pages. In a larger directory, a false entry that was counted leaves the count too high, and `rmdir` then refuses the directory even when it is empty.

**Test.** `a_directory_that_has_dropped_an_uncounted_entry_still_counts_all_the_others`, in the simulator.
