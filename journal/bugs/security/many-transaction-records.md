# One inode with many transaction records swells every server

Garbage collection began all of a ruined inode's calls at once.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A client wrote one inode with 6,000 records, each naming 16 inodes of a set that does not exist. Every server grew to over 400 MiB and stalled for seconds, and again after each restart.

**The cause.** Garbage collection started a call for every inode that any record or intent named, all at once. Each call waited for many seconds, and failed.

**The fix.** An inode [begins with 16 calls](../../../crates/server/src/gc/allowance.rs), gets twice as many each time that all succeed, and stops at the first failure. A server has about 4,096 such calls under way at most, and inodes that have failed
before may use only a quarter of those. Each try begins after the steps that have failed. Orphans, file locks and recoveries are outside the limit. We did not make so many records invalid, because many small inodes would do
the same harm, and an honest leader must be able to build on whatever is stored.

**The cost.** An inode with over eight abandoned intents is settled in a few waves instead of one. After a restart, thousands of ruined inodes delay the finishing of other transactions until each has failed once. A call that needs
one of those finishes it itself.

**The tests.** `an_inode_with_many_transaction_records_neither_swells_nor_freezes_the_servers` and `inodes_that_keep_failing_are_limited_and_keep_no_other_out`.
