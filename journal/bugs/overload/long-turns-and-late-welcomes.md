# Two ways in which a sound home lost its locks

Neither gave a wrong answer. Each ended read leases, and moved locks for nothing.

## A turn without end

**Found by** a simulated overload, in which [creates took their locks ahead](../../decisions/hops-of-a-publish.md). One turn of a home lasted over 2 s. Its pings leave only when a turn ends, so it lost its grants in 5 of 36 placements.

A real home took all that its I/O stations had queued, which could be 32 MiB, or over 100,000 requests.

| Option | Verdict |
|---|---|
| The home keeps a queue of its own | Its memory would need a second limit, where the transport's already stops the reading. Not built |
| Run the machine between slices, without reading its sockets | Pings would leave, but their pongs would wait. Not built |
| Bound the replica's turns too | After a hiccup it must read its peers' pings before its next tick, and they could then be left for a later turn. Not built |
| **A turn takes 16 tasks of 64 requests** | Chosen. Peers' answers go ahead of the rest of a burst |

The simulator has no transport, and still gives a server all that has arrived in one turn. It is harsher than the product there.

**Test.** `a_burst_of_requests_takes_a_delegate_many_short_turns`.

## A pong before the welcome

**Found by** a trace of the simulator. A new mount waits a moment for an inode's usual home, but stopped waiting at that server's first pong. With several sets the welcome comes later, after
[an audit](../../decisions/audits-before-sessions.md). If four other welcomes came first, the mount called the next server, which took the lock.

It now waits for both, within the same 100 ms. An audit that takes longer still sends the call to the next server, since a server that has just restarted looks the same.

**Test.** `a_new_mount_waits_for_its_homes_welcome_and_moves_no_lock`. Without the fix, one of its first four cases failed.
