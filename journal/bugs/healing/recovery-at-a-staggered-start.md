# A staggered start made the backup of a crash useless

**Found by** the full check, in which `a_salvage_can_use_the_last_writes_in_folders_that_were_copied_after_a_crash` once left files that could not be rebuilt. Twenty more runs all passed.

**The wrong guess** was the flood of reports of damage in its logs. That was [a bug of its own](../../decisions/two-lost-disks.md), but it loses no fragment.

**The likely cause.** A crash leaves the last writes prepared on all six servers. Garbage collection only announces such an entry as committed, because a recovery would write its stripes
under a new version, which copies of the folders lack. But it counted only servers that vote. If two had started 0.8 s after the rest, it saw four, and recovered. The simulator showed that at every
delay from 0.8 to 2.8 s. The failed run's logs were too short to prove that it was this.

**Fix.** The recovery waits for up to 10 s if servers that answer, and do not vote yet, would make it needless. A client that needs the inode meanwhile still recovers it at once.

**Test.** `a_write_that_all_servers_have_prepared_is_not_recovered_because_two_start_a_little_late`.
