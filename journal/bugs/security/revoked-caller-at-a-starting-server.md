# A server that had just started served a revoked credential

A server that had not yet met its peers served a revoked credential.

**Found by** an attempt to break the fix for [an undone revocation](revocation-undone.md).

**How it showed.** By reading, while trying to break [signed descriptions](revocation-undone.md). A server that had missed a revocation, or lost it with its disk, could be reached before its peers reached it.
It then handed out fragments and copies, and evicted clients. Its home also kept a forwarded change for up to 2.4 s, to run it with the server's own credential once the peers were there.

**Cause.** Only log entries and grants waited for the peers.

**Fix.** Until three peers have greeted it, a server refuses every read, hands forwarded operations back, and answers only the queries that show no inode and turn nobody out.
A revocation is on four servers, so one of any three peers has it even if this server's disk was the fourth.

**Cost.** `sixfold evict` does not reach a server that has met fewer than three peers since it started. Such a server did not vote before either.

**What remains.** A server that keeps running while it is cut off from its peers cannot know of a revocation. It would have to stop serving whenever it lost them.

**Tests.** `crates/server/tests/server/revocations.rs`.
