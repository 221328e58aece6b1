# A recovery held the lock for 3 s, waiting for a promise that had been dropped

**Found by** the independent review of 4a7cdd4, with new seeds of the simulator.

**How it showed.** In seed 5016566, with no fault, an append waited 2.9 s for the lock.

**Cause.** A server granted the lock, began to repair the inode, and then silently dropped the request for its promise. The recovery had begun on four servers, so it waited for `STALL_MAX`.

**Fix.** Such a server answers `CannotPromise`. If the recovery cannot do without it, the term ends at once, and the next one begins with the servers that are whole by then.

**Cost.** One new reply.

**Test.** `a_recovery_does_not_wait_for_the_promise_of_a_server_that_was_repairing`, in the simulator.
