# Overload

Status: current.

How an overload fed itself, and why it now only slows programs down.

At [1,064 mounts](../experiments/scale.md) a long overload ended in `EIO` with no server down, and we blamed a call's fixed patience of 20 s.
**A longer patience would have cured nothing,** for the servers had stopped doing useful work. We saw that with 150 mounts on one
machine, by confining all twelve servers to one core under `peak` at 60,000 operations a second. Hot writes fell to about ten a second.

To see why, we made the simulator's servers take time over each message (`crates/sim/src/crowd.rs`). It has 60 clients, whose
programs append to one file, read it, and make files and move them between two directories. At 0.5 ms a message no call failed. At
1 ms three relays in four failed, 149 leases were revoked, and the servers got nearly five requests for a lock for each relay.

## How it fed itself

- A server that was 250 ms late counted as stopped. Its relays went to another combiner, and the two fought. With two late,
  holders gave their records up, readers took the lock from the combiner, and after 5 s writes got `EROFS`.
- A combiner's lease of 450 ms counts from the ping, so with a longer round trip it never began.
- A relay that ran out of its 2.4 s was declined, which sent its client to the next combiner, and in the end to the lock.
- A combiner whose guests had all run out of time gave up its place in the lock's queue, and so never got the lock.
- A combiner called a file quiet when all its writers were waiting for one slow record. The readers then insisted on the lock,
  and the combiner queued behind all of them, at one record each.
- A live transaction was aborted after 1 s by whoever waited for it, or after 2.5 s by a server's chores.

## What we tried

These are simulated runs of 40 s at 1 ms a message, one each. Each row adds to those above it.

| | 240 programs: appends; slowest chore | 960 programs: appends; slowest append |
|---|---|---|
| Before (60 s) | 990, and 202 failed; 34 s | 24, and 1,432 failed |
| Timeouts and the combiner's lease follow the lag; a late relay goes back to the same combiner | 2,882; 7.9 s | 504; 54 s |
| A late relay first waits, up to twice as long each time | | 504; 59 s |
| New calls are held back, all for the same time; a combiner keeps its place, and counts waiting writers | 3,120; 7.9 s | 760; 57 s |
| They and late relays wait a random time, in proportion to the queue | 3,117; 19 s | 3,128; 33 s |

Longer timeouts were enough until the servers' queue passed what a relay may wait. That cannot be longer, since promise 1 rests on it.
The 504 appends are about one for each program: they starved until the load ended, while files with a lock of their own went on.
Doubling the pause was too slow to help, and went. Holding all calls back equally only brought them back together. The random pause
costs fairness, as the slowest chore of the middle column shows.

**A window of calls for each client** is the usual cure. But a call may wait for another client's transaction, so a window can deadlock,
and a window of one is still too many from a thousand clients. Not built.

**Wrong guesses.** We first let the lag fade while a ping was unanswered, so a server was suspected just when all its pongs were
late. And chores fixed the time of their second look at the first, before the lag was known.

**What the checks then found.** The table predates these three.

- Held calls all came back in the first lull, and in one test a program finished nothing in 120 s. A pause now shrinks only slowly.
- A crowd of 2,880 relays silenced one combiner after another, until two at once gave `EROFS`. A call that has already waited a second now stays with
  its combiner until the session ends, and pauses before it tries the next.
- Seed 3301742: pongs that a partition had held up counted as lag, so dead connections were kept, and a write got `EROFS` 5 s after the last
  fault. Only a standing queue now keeps a silent connection beyond 3 s.

## When a call gives up

It counts only *setbacks* against its 20 s: a takeover, record or fetch that failed, a laggard that stays behind, a combiner that
declines, or too few servers. A place in a queue is none. There is still a limit of 100 s, which is less than the 120 s for which receipts are kept.

Servers whose disks hang answer pings just as busy ones do, and at first their calls ran into that limit. A pong now gives the age of the oldest
sync under way, and from 5 s on that server counts as lacking. The disk's recent times would not do: they show only work that has ended, and a long
queue of reads makes them long too. With two disks hung, a simulated append now fails within 27 s.

That limit was not enough. With 2,880 programs for 240 s, relays were late again and again, and 380 chores failed. So a relay that is late at a server
whose pings show a queue now starts its 100 s afresh. None then failed, but the slowest append took 164 s. If such a call is in doubt
and its receipt has been pruned, it fails as unknown, and is never done twice. **Letting older calls retry sooner** should have been fairer. It fed the
overload again: a quarter of the appends got through, and the slowest took 336 s.

## A crowd that moves

With other seeds than its own, the test of 2,880 programs failed 3 times in 198, always with two servers silent. Seed 11 showed why. All the
relays reached one combiner in the first half second, before any pong could show a queue, and kept it busy for 3 s. Its clients took it for stopped, and sent
the same crowd to the next. Both connections were dropped after 3 s, the new greetings queued behind the old work, and at 5 s that was an outage.

A client cannot tell a swamped server from a paused one, and must get round a paused one within a second. So it has to move, but need not move
everything at once. These are failed runs out of 48, each of 30 s at 1 ms a message:

| After a lost combiner, a client sends | 60 clients of 48 programs | 60 of 96 | 120 of 24 |
|---|---|---|---|
| All its calls | 1 | 48 | 0 |
| Four, and twice as many each time that the next one is heard | 1 | 26 | 2 |
| Four each time | 0 | 0 | 0 |
| Four, doubled only after a pong that took under 0.1 s | 0 | 0 | 0 |

Doubling on any answer was no cure, for a swamped server answers too. Never doubling would hold a busy mount to four calls a round trip for as long as its
programs kept coming. So the last row stayed, with two in place of four: with 180 clients of 24 programs, that cut the failed runs from 16 of 24 to 6. Portions of four
cost a healthy set little. Four clients of 250 programs were all going again 0.41 to 0.45 s after their combiner paused, against 0.41 to 0.44 s before.

Longer runs of 5,760 programs then showed two more ways to fail. Calls that waited for their portion ran into the limit of 100 s, which now starts afresh whenever
a portion leaves for a server with a queue. And in one run of 24 a swamped combiner missed its peers' pongs and declined its guests, who counted 20 s of setbacks.
A refusal from a server with a queue is no longer one. The test of 2,880 programs now passes with seeds 1 to 200, and that of 5,760 with 1 to 48.

## With real processes

The run that we began with, for 45 s, once each. The machine was shared, with a load average of 50 to 65 on 32 cores.

| | Before | After |
|---|---|---|
| Result | `EIO` after about 20 s | every answer right, 33% served |
| Hot writes in the 6th, 12th and 18th second | 7, 4, 13 | 441, 512, 401 |
| Relays that failed | 9,536 of 53,354 | 41 of 118,853, and 7 were late |
| Leases revoked; takeovers | 5,302; 403 | 12; 2 |

With the mounts confined too, all on two cores, it served a steady 2,000 operations a second, and every answer was right. Those runs came
before the three fixes above. One more with them, while more of the machine was taken, served 21% with every answer right, and 162 leases were revoked.

## Queues in a server

Requests wait in their sockets once 256 errands are left, replies and parked records have limits, and a relay leaves a combiner's
queue within 2.4 s. Reads had none. Readers go round one slow disk, so nothing stopped them asking it for more. It now refuses beyond 16,384.

## What is left

This list is as it stood then. [Gates](../bugs/overload/overload-fails-calls.md) have since dealt with the failures, the lost leases and the pings.

- A sudden overload still costs some leases and records. We think that happens before the first late pongs are in.
- Pings are not held back. A server that cannot even keep up with those is as good as down.
- In the heaviest overloads, calls on a hot file can wait until the load ends.
- They can also still fail, since portions limit each client and not how many there are. 180 clients of 24 programs did in 6 runs of 24.
- Nothing is held back for slow disks, only timeouts grow. With syncs of 2 s no call failed.
- It has not been run again on many machines.

## Overload in detail

As of 01f28ed8.

Under overload, fixed timeouts make things worse: work that is only queued is given up and done again. So a client measures each set's **latency**. It times its
pings, and each answer also says how long the server's disk has been taking. The latency is the worst of these in the last few seconds, at the
fifth quickest server.

- **Timeouts grow.** Every timeout is at least a few times the latency. So is a home's lease, once two round trips in a row have been slow, and it has its full 2 s for as long as any server of the set has lately had a standing queue. Only the wait for a ping's answer shrinks again as soon as the other servers are quick.
- **The servers say whether a queue is theirs.** Each pong tells how long the server's own pings to its set have lately been queued, again at the fifth quickest. A mount blames the servers for at most twice that. The rest is on its own link.
  A long queue there narrows its gates to four places and its windows to two calls, but nothing rests.
- **Work waits at a gate before it begins.** A mount has a **gate** for each home, with four places at first. A call takes a place whether it is forwarded or not, and a transaction takes one for all its steps, at each directory's home. Inodes take turns, and so do an inode's reads and writes.
  A pong that shows a standing queue, at two servers, or at that one while another has some queue too, halves the gate, down to one place. A quick pong doubles it if work is waiting, once 4 s have passed without a queue. So does one that was queued for under 250 ms, if no place has come back for 0.5 s.
  Round trips that stay within a sixteenth of each other eight times count as distance, and not as a queue.
  Streams, parked reads and calls that others may be waiting for pass no gate. A mount that is streaming widens its gates whenever the servers are idle, since its pongs wait behind its own data. Work at a gate fails only in an outage, 5 s after it began, and none is admitted while the set cannot be read.
- **A place rests between two calls,** for a random time that grows with the square of the queue: 3 s on average at 0.5 s, and 18 s at 1 s. A forwarded call that comes back as late rests as long. So a crowd of any size can be slowed to what the servers can do.
  Each pong that shows the home idle halves every rest that is under way, so none lasts more than a few seconds beyond the queue.
- **Pings do not pile up.** While a mount's ping to an overloaded server is unanswered, it sends a sign of life that needs no answer in place of the next two.
- **Forwarded calls spend credit.** A client has a **window** for each home: how many calls it may have unanswered there. It has no limit until the home has a standing queue of over 250 ms. Each pong then halves it,
  down to two calls. A pong that was queued for under 0.1 s doubles it if calls are waiting, so calls that wait for another client hold up no others. Inodes take turns. A parked read needs no credit, and nor does
  a call that others may be waiting for, such as an unlock or the end of a transaction.
- **A crowd does not move at a hiccup.** A write that lacks its fifth server, or a call whose home has not yet answered a ping, waits where it is and does not ask for the lock. A server that has just had a standing queue becomes suspect only after 3 s,
  and for 15 s it keeps its connection and makes no outage. Garbage collection aborts no transaction of a living client while any server of the set has a queue.
- **Failover starts slowly.** A home may have fallen silent only because it was swamped, and the same crowd would swamp the next. So when a client loses a home, its windows for that set go back to two.
- **Waiting is not failing.** A call fails after 20 s of failed attempts: a failed recovery, log entry or fetch, or a lack of servers. A server whose sync has lasted 5 s counts as
  lacking. A forwarded request that is handed back because its deadline has passed is no failed attempt, and nor is any other refusal by a home that has a queue. A call also fails after 100 s. That time starts
  again whenever the set's latency is over 250 ms, and when a home hands the call back as late that has a queue, or has committed other writes to the inode meanwhile.
  It also starts again after a pause of the client's own machine, and when the call moves up in a lock's queue. A server tells each waiter of that, at most once in 10 s, and a home passes the news on.
- **Slower sets vote first.** A leader waits for an intent by its own set's latency, so an intent in a quick set must not wait for a vote in a slow one. Deciders come last all the same, so whoever would abort a transaction first allows for the latency of their sets.
