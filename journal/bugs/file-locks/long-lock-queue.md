# A call failed in a lock's queue that was moving

A call failed after 100 s in a lock's queue that was moving.

**Found by** an independent attempt to break [the gate](../overload/overload-fails-calls.md).

**How it showed.** In the simulator. With `--locking eager`, 550 mounts that were 0.2 s from the servers appended to one file. Those at the end of the queue got `EIO` after 100 s.
This was the known issue `long-lock-queue`. We found a relative while mending it: so did the last of 400 appends on one distant mount with `--locking per-op`.

**Cause.** A call fails after 100 s with no sign that its queue moves. The only signs were slow servers and a home's commits. A waiter for a lock heard nothing until its grant.

**Fix.** A server tells a waiter that it has moved up, at most once in 10 s, and the 100 s of its calls start again. A home that waits passes that on to the mounts whose calls it hands back as late.
A queue that stands still sends nothing, so its calls still end. With `per-op`, each unlock starts the time again for all calls but the first that waits.

**Cost.** One new message, which no wait of under 10 s causes.

**Tests.** `no_call_fails_in_a_long_queue_for_a_lock` and `no_call_fails_behind_many_others_of_its_own_mount_that_each_take_the_lock`, in the simulator.

**It came back,** by a shift of timing. A request arrived with a handful ahead of it, and 542 with older tickets followed within 0.1 s. It was to be told only once it had fewer ahead than at first, and so heard nothing.
A waiter now counts from the furthest back that it has been.
