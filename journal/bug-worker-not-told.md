# A worker's store was refused, and its `msync` returned 0

**Found by** an independent tester.

**How it showed.** A parent mapped a file and forked two workers. One lost a `flock`, and the other's store was refused for it (`lost-lock-bystanders`). The second worker's `msync` and `close` both succeeded.

**Cause.** The workers share one open file, and the kernel tells only the first to ask. The mount [told the opener too](bug-lost-lock-heirs.md), but nobody else.

**Fix.** Each open file keeps the time of its last refusal, and the processes that have been told. Any other process that had started by then gets `EIO` once, from `msync`, `fsync` or `close`.

**Cost.** A worker that had stored nothing is told as well. Processes that `/proc` hides from the mount count as one.

**Test.** `each_worker_that_shares_a_mapping_is_told_of_its_refused_stores`.
