# A server that limped kept its work, and everybody went at its pace

A server that was far, starved or behind a bad link kept its work, and calls took up to 6 s.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** One server was 100 ms away, starved of processor time, deaf, or behind a link that lost packets. On real processes calls then took up to 4.6 s, and in the simulator up to 6 s. A lock took 2 s to move between two mounts that
each missed another server.

**Cause.** A home was the first server that answered at all, and no timeout gets round one that answers slowly. And a release that missed a server left a grant there until the mount's lease of 2 s ran out.

**Fix.** The servers time each other, and a set [does without the one](../../../docs/design/homes.md#a-server-that-lags) that two find much slower than the rest. A mount [surrenders its lease](../../../docs/design/log.md#leases) at a server that its release has not reached.
[An earlier entry](../../decisions/limping-servers.md) has the options. That design had been taken out because it passed healthy servers over in an overload, and it differs now in these ways:

| Then | Now | Why |
|---|---|---|
| A busy peer was allowed sixteen times the median's round trip, until that reached 0.1 s | Nobody is judged while probes queue for 1 ms at most peers | No ratio tells a swamped home from a starved one. The state of the others does. At 2 ms, a hot home was still reported on servers that take 0.2 ms over a message |
| Three peers had to report a server | Two do | A home that has bad links to two peers is slow at every write |
| A mount surrendered its lease at every suspect server | It does so only if a release may have been lost | In an overload, the surrenders went to the very server that was swamped |
| No client inside the laggard got a lease | Its healer does, and collects only what no peer has | A server may be far away for good, and must still settle its own stray entries |
| A report could outlast its cause by two minutes, and kept out any other | A server that begins to lag takes the place of one that has recovered | Otherwise a second fault would go uncured |

The servers act on a report as it arrives. When they did so only after their next round of probes, a busy set went on refusing a recovered home its leases, and calls that had returned to it took 1.7 s.

An entry that had only five members when the disk of one filled up waited 3 s. It is now run again on the other five, like one that waits for the laggard.

A lossy link had the longest tail: up to 0.97 s in 72 seeds. The next home needs grants from five servers, and one whose own probes had happened to get through gave the late home full leases until the first report. The servers now pass
their findings on in their probes' answers, and all probe quickly and shrink those leases on any one's word. The worst of 48 of those seeds, with that one among them, is now 0.79 s.

**Cost.** Four new messages. A busy server sends each peer twenty probes of 1.5 KB a second, and an idle one five. A server that stalls for 0.2 s while its peers are quick loses its home's work for 2 s or more, which ends that home's read leases.

**What is left** is `limping-in-a-busy-set`. A set whose servers mostly have standing queues counts as overloaded, although it may keep up well. A server that begins to limp then keeps its work until the queues have gone. On simulated servers that take 0.05 ms over a
message, the tests' load stays under 0.8 s beside each fault. At 0.1 ms it reaches 1.3 s, and at 0.2 ms 4 s. A higher threshold had hot homes passed over instead. A server could tell its peers how long its own queue is, which would set a bad link apart
from a swamped home, though not from a starved one.

We tried that. Each probe's answer said how long the server's own probes took, beyond three times the lateness of its timers. A peer could be found late in a busy set on that word, and the probes slowed down only to forty times the median queue.
At 0.15 ms a message, a server 0.8 s away then lost its work, and the slowest call fell from 7.6 s to 2.6 s. At 0.2 s away it fell from 2.2 s to 0.9 s. But healthy servers were reported in three of the twelve overloads, healthy holders lost grants, and two overloads did not end in time.
So we left it out. We did not find out whether the quicker probes or the new word did that harm. Nor could it have reached 1 s: until the far server's first answer arrives, it is as silent as a home in a long turn, and its lease runs 0.6 s more.
A slow or hung disk in such a set held a call up for 3.5 s on one seed of three.

Nor is any work moved while another server is down: with one dead and one 200 ms away, calls took up to 2.1 s and none failed.
And a server that begins to limp just as another recovers is reported a second late, so that calls took up to 1.5 s.

**Tests.** `farm::limping` has the faults, and `farm::limping::verdicts` the return of the work. `crowd::an_overload_has_no_server_passed_over` has twelve overloads. `--runs limps` checks the answers under such faults. A surrender's races are in
`a_surrender_ends_only_the_leases_that_were_asked_for_before_it` and `a_late_pong_does_not_revive_a_surrendered_lease`.
