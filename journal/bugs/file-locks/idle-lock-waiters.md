# Idle waiters for file locks stalled other calls

Thousands of idle waiters for file locks saturated a home.

**Found by** the independent review of 4a7cdd4.

**How it showed.** 4,000 threads waited in `flock` on each of three files. A `utime` of an unrelated directory then took up to 22 s, and some waiters got `EIO`.

**The cause.** Each waiter asks for news every 2 s, and each answer decoded every record of the file, under the leader's mutex. That is 16 million records for each file in 2 s.

**The fix.** The leader keeps the decoded table beside the cached state, which is dropped whenever another leader may have written. Every change to the records goes
through `Table::store`, which replaces the table. The check of a write's fencing tokens uses it too.

**The cost.** About 100 bytes of memory for each locked range of a cached file. The cache counts the records, which are about as large, and not their decoded copies.

**The test.** `idle_waiters_for_a_file_lock_cost_in_proportion_to_their_number`.
