# A far mount cannot move a directory into a busy tree

A far mount cannot move a directory into a busy tree (open).

This bug is open, as `far-directory-move`. It gives a false error, and loses no data.

**Found by** a model's independent attempt to break the code.

**How it showed.** One mount listed a directory, and another kept changing the ancestors of a second. A third, whose packets were delayed, moved a subdirectory from the first to the second.
With 150 ms each way and ten ancestors, or 300 ms and three, it got `EIO` after 135 s. With 100 ms and six it succeeded after 10 s.

**Cause.** Between its first votes and its last, a move [walks up](../../../crates/fs/src/transaction/ancestry.rs) from the new parent, one round trip for each ancestor. A second walk is meant to come from the cache,
but a directory that keeps changing is not leased whole, and at 300 ms a lease is over when it arrives. Whoever waits for the move's intent aborts it after a time that goes by the waiter's own latency. So every attempt is aborted.

**Why it is open.** We have built no fix. The move could remember its ancestors, and check them side by side at its next attempt. But the proof that moves make no loop rests on the order of that walk, and would have to be redone.
Or an intent could say how often its call has been aborted, and earn more patience, which changes the wire and the disk format.

**Test.** `a_far_mount_moves_a_directory_into_a_busy_tree`, in the simulator, is expected to fail.
