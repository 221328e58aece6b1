# A downgrade or an unlock gave `EINTR`, and landed

**Found by** a model that tried to break [the fix for signals](hard-lock-wait-ignores-signals.md), which had caused it. No release has it.

**How it showed.** A handled signal came while the mount heard nothing. The program still counted on its exclusive lock, and another machine got a shared one. An unlock also left its stores unsaved.

**Cause.** We had taken every `F_SETLKW` and `flock` for a wait whose effects can be undone. That is true only of new bytes.

**Fix.** An unlock ignores handled signals from its start. A conversion is an ordinary change while its commit is under way, and interruptible only while it is queued or leaves the queue.
One that fails after its grant gives `EIO`.

**Cost.** In an outage, a routine signal does not end a conversion's wait on a `hard` mount, and on other mounts it ends with the outage's error.

**Test.** `no_signal_fails_an_unlock_or_a_conversion_that_has_begun`.
