# No handled signal ended a wait for a lock in an outage

On a `hard` mount with two servers down, `flock -w 3` and Ctrl-C in Python did nothing.

**Found by** a model that tested file locks and real programs under faults.

**How it showed.** Both still waited 40 s after their signals. Without `hard`, the call gave `EROFS` after 9 s.

**Cause.** Joining the queue is a write, and a hard wait ignores signals once its task has written anything. Leaving the queue then waited for the servers.

**Fix.** A lock call is unlike other changes: whatever it has begun is undone or lapses, and the kernel repeats it after `EINTR` unless the program wants the signal.
So each waiting call has a wait of its own, which the kernel's report of any signal ends, with no look at `/proc`. Mounts without `hard` use a wait that can be ended and outlasts no outage.
The steps that only wait, for pages or for other locks in doubt, end too.

**Cost.** In an outage the call returns about a second after its signal, since its withdrawal still gets a chance. Its place in the queue lapses once the servers are back.

**Wrong turn.** At first a signal ended those steps at once. The random histories then met `EINTR` for a lock that was free, which Linux never gives. So while its set can write, a call has 5 s to finish.

**Test.** `a_signal_ends_a_wait_for_a_lock_in_an_outage`, with waits that begin before the outage and during it.
