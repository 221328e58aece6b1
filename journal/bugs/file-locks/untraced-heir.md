# A worker that the mount could not trace stored over the next holder

**Found by** a model's independent attempt to break the code.

**How it showed.** A worker inherited a mapping, took a lock, and lost it in a pause. Its stores were committed over the next holder's write, and `msync` returned 0. That needed a mount without `CAP_SYS_PTRACE`, as in a container.

**Cause.** The mount looks for the mapped file among the descriptors of the lock's taker. It took descriptors that it could not read for absent.

**Fix.** If they are hidden, the taker counts for every file that one of its ancestors has opened to read and write.

**Tried against the fix.** Another model had a launcher with a mapped file run `flock` on an unrelated one. After a pause the launcher lost its stores.
An `execve` drops all mappings, and `/proc/PID/stat` tells anybody whether there has been one since the `fork`. So only the ancestors back to the last `execve` count now.

**Cost.** On such a mount, a parent's stores are refused while its forked child has a lost lock, even if the child has closed the file (`lost-lock-bystanders`). The parent is told.
An opener that has exited is nobody's ancestor, so its daemon is still missed (`lost-lock-helpers`). To count all of the user's files would let one idle daemon cost every other program its stores.

**Test.** `a_lost_lock_stops_the_stores_into_an_inherited_mapping_on_a_mount_that_may_not_trace_its_holder`.
