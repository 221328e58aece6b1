# A new connection put a mount's file locks in doubt

A new connection put a mount's file locks in doubt, and a healthy set gave `EROFS`.

**Found by** reading the code, in a review. The simulator then showed it.

**How it showed.** A program held a file lock in one set, and its mount had had to reconnect to that set's servers. Once two of them were down, the program's changes in another, healthy set got `EROFS`.

**Cause.** Pongs show for how long a server cannot count a client as silent, and so [that its locks still stand](lost-lock-guards-nothing-else.md). The client forgot that with each connection. It then had to give the lock a new serial, which a read-only set cannot do.

**Fix.** The record outlasts the connection. That is safe, because a server counts a client's silence over all its sessions, and after a restart waits a whole lease before it calls anybody silent.

**Cost.** None.

**Test.** `a_holder_that_has_had_to_reconnect_changes_other_sets_while_its_locks_set_is_read_only`, in the simulator.
