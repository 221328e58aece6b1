# A dispute is forgotten while its holder is down

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** After `status` had reported a dispute, the set restarted without the holder. The older version was served, and could be changed. Also, `fsck` said "Clean" while the file gave `EIO`.

**Cause.** Only the holder stores the dispute. Its peers and clients keep it in memory. A check reads files' states from the servers, and so meets no refusal.

**Fix.** Only for `fsck`, which now reports each disputed inode.

**Test.** `only_an_aside_that_is_marked_as_disputed_refuses_its_file_and_fails_a_check`, and `a_dispute_outlasts_a_restart_without_its_holder`, which is expected to fail.

**What is left.** The known issue `forgotten-dispute`. We have not tried to fix it. Each peer could store an empty aside for every dispute that it hears of, refuse the inode while the holder is silent, and erase it once the holder no longer lists the inode, or an operator decides.
