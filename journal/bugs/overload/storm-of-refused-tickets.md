# A storm of refused tickets

A client whose tickets were refused asked again without a pause.

**Found by** the independent review of 4a7cdd4.

**How it showed.** In the simulator, twelve mounts that lock for themselves appended to one file on slow servers, and three of them dated their tickets back. One server refused 57,829 requests in 10 s.

**The cause.** After `TicketTooOld` a client released all six servers and asked them again at once, however often that happened. The requests that were late made the queues longer, and so made more requests late.

**The fix.** Only the first refusal is answered at once. After any further one the client pauses for 40 ms or more, as it does after a failed attempt. The same run has 601 refusals. Servers need no limit of their own for this, since a
refusal costs them less than a grant, and a hostile client can [ask for either](../../../docs/security.md#what-is-not-defended) as often as it likes.

**The cost.** An honest call that is refused twice waits 40 ms longer.

**The test.** `refused_tickets_raise_no_storm_at_slow_servers`, in the simulator.
