# A worker's store was refused, and its `msync` returned 0

A worker's store was refused for its sibling's lost lock, and its `msync` returned 0.

**Found by** a model's independent attempt to break the code.

**How it showed.** A parent mapped a file and forked two workers. One lost a `flock`, and the other's store was refused for it (`lost-lock-bystanders`). The second worker's `msync` and `close` both succeeded.

**Cause.** The workers share one open file, and the kernel tells only the first to ask. The mount [told the opener too](lost-lock-heirs.md), but nobody else.

**Fix.** Each open file keeps the time of its last refusal, and the processes that have been told. Any other process that had started by then gets `EIO` once, from `msync`, `fsync` or `close`.

**Cost.** A worker that had stored nothing is told as well. Processes that `/proc` hides from the mount count as one.

**Test.** `each_worker_that_shares_a_mapping_is_told_of_its_refused_stores`.

**Tried against the fix.** Another model showed that its read of a start time brought back [an old deadlock](../mount/reading-proc-deadlocks.md), on kernels that close files under `exec_update_lock`.
It is now not read of a process that is seen to be in `execve`, and otherwise by a thread of a pool, with a deadline. The test is `an_exec_after_refused_stores_does_not_stop_the_mount`.

**A third model** showed two holes. Nothing was noted if the lost lock was on the mapped file itself, or if the write-back failed for another reason. And every process with a lock on the locked file counted as told.
Now each failed write-back is noted, and only the file's opener can count as told. So a worker that has lost a lock may get two errors for one refusal.
An opener that seems to be alone with its file is still left to the kernel, or every plain program would get a second error after its next, good `msync`. A child without a lock can take such an opener's report (`silent-unlock`).
The tests are `a_process_is_told_of_its_refused_stores_whichever_file_is_locked_and_although_it_has_a_lock_too`, and the known issue's.
