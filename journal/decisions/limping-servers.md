# A server that limps

Status: current.

Doing without a server that is slow but answers: the first design, which was not safe under overload.

This is the first design. It cured the stalls below, but in an overloaded set it reported healthy servers and ended their leases, so it was taken out. It is back
[with another rule for overload](../bugs/overload/limping-server.md). The figures here are the first design's.

## The problem

A dead home loses its work in 0.6 s. A server that is only slow, loses packets or has a hung disk still answers its pings, so it kept its work, and everybody went at its pace.
`limping.rs` gives one server each such fault, under shared writes of 100 B to 1 MB, reads, renames and the unpacking of trees on six mounts.
We ran the same load on real mounts too, with nftables, a frozen file system under the server, and a process that was stopped for nine tenths of the time.

| One server | Simulated p99 | Slowest call | Real p99 | Slowest call |
|---|---|---|---|---|
| is healthy | 6 ms | | 4 ms (27 on a 1,500-byte link) | |
| loses all packets over 1,500 bytes | 298 ms → 7 | 2.2 s → 0.8 | 87 ms → 4 | 1.25 s → 0.65 |
| loses a fifth of its packets | 2,300 ms → 8 | 8.2 s → 0.9 | 1,074 ms → 24 | 9.3 s → 0.67 |
| has a hung disk | 7 ms → 7 | 3.4 s → 0.3 | 9 ms → 4 | 5.3 s → 0.30 |
| has a slow disk (50 ms; really 100) | 92 ms → 8 | 0.3 s → 0.2 | 201 ms → 4 | 0.40 s → 0.20 |
| is 20 ms further away | 105 ms → 7 | 0.4 s → 0.2 | 160 ms → 29 | 1.3 s → 0.31 |
| is 100 ms further away | 559 ms → 7 | 1.7 s → 0.5 | 597 ms → 29 | 6.2 s → 0.71 |
| is starved | 1,800 ms → 7 | 5.0 s → 0.9 | 83 ms → 4 | 0.10 s → 0.10 |
| can send but not hear | 107 ms → 8 | 6.4 s → 0.8 | 4 ms → 5 | 0.68 s → 0.71 |
| loses its peers, but not its clients | 8 ms → 7 | 0.7 s → 0.6 | 6 ms → 4 | 0.62 s → 0.54 |
| is missed by each mount, a different one by each | 82 ms → 79 | 1.7 s → 0.9 | 50 ms → 43 | 1.19 s → 0.66 |

The p99 is from the fault's third second on. Simulated figures are the worst of 8 seeds before and of 20 or more after, from before the rules for overload below. Real ones are from one run before and two after, on a shared machine: the slowest call is the
worse of the two, and the p99 is from the run with the lower load average. The other, at load averages of 32 to 120, had a p99 of up to 71 ms. The runs with delay or loss used the 1,500-byte link.

## Who judges

**Each client, by its own pings.** Not built. Clients would disagree for seconds at a time, and two homes would fight over the locks. The last row shows what that costs.

**The home itself.** Not built. It sees all its peers as slow, which is also how an overload looks. And on a lossy link its word does not get out.

**Its peers, by comparing it with each other.** Chosen. One measure covers the link, the processor and the disk, and the verdict reaches every client over good links.

Counting the laggard as down would have been less code. But a wrong verdict would then leave a set one hiccup from an outage, so the laggard goes on voting.

## What moving the home did not cure

We expected a slow disk to be harmless, since a write needs only five servers. But a lock term starts at its fifth grant, and its first entry can commit only on those five. Five times in six the slow disk was among them.
A term now waits for the sixth grant instead of counting the laggard's. The rest showed only in a few seeds of twenty:

| Slowest call | Cause | Cure |
|---|---|---|
| 1.6 s | Five servers had moved past a fetch's version, and the fetch waited for the hung disk | It asks again at the new version |
| 1.4 s | The fifth of the other servers caught up just after an entry had gone out | The entry is abandoned, and sent again |
| 1.0 s | 0.3 s to notice, and only then the home's lease of 0.6 s | The lease shrinks while the lag grows |
| 1.005 s, in 1 seed of 100 | Probes that were 100 ms apart happened to miss the losses | They are 50 ms apart. The worst of 100 seeds is 0.87 s |

## Whom not to judge

- **A server that was down** counted as late at first, so each new cluster passed over whichever server had started last. A peer without a session now keeps the lag that it had, and a restart clears it.
- **A second server.** With one down, a hiccup of 0.6 s at another cost that one its locks, for no gain. `crowd.rs` caught it.
- **The busiest server of an overloaded set.** With all six taking 0.5 ms over each message, one had a queue of 100 ms and the others of 10 to 25. We ran seven such loads with four seeds each, for 20 s:

| A peer is late at | Runs with a report | Reports |
|---|---|---|
| four times the median round trip | the one that we tried | 12 |
| three times the median of the recent worst | 13 of 28 | 71 |
| eight times that, for the round trip of a home with more work than the median | 12 of 28 | 63 |
| sixteen times the median, for its syncs too | 1 of 28 | 1, which is no verdict |

We had overlooked that a busy server is slow to hear of its own syncs. The overloads of `crowd.rs` then gave one home a queue of 2 s beside others of 0.1 s, and it lost its locks. Exempting the busier servers did not help, because a swamped home handles few messages. So once the median passes 0.1 s, nobody is newly found late, and the probes slow down. On servers that take 1 ms over a message, they alone had starved 129 programs.
The price is that in a set with queues, a fault at one of the two busiest servers must be large to be noticed, and in an overloaded one only the timeouts notice it.
A home that one hot file swamps while its peers are idle is still reported. Its work then swamps the next, which is not reported, and comes back. That happens less and less often, down to once in two minutes.

**That did not solve it.** The long overload of `crowd.rs` failed on 4 seeds of 8, where it failed on 1 before. Servers still reported each other there, perhaps in lulls. Remembering an overload for 30 s instead of 5
ended nearly all reports, and programs still starved on 3 seeds of 8, so the probes or the surrendered leases may play a part.

The starved programs had [another cause](../experiments/packets.md#what-we-changed), which is mended.

## On separate machines

With this design, `peak` ran for 25 s at 90,000 a second on [42 machines](../experiments/packets.md#what-it-gave), once for each fault. No call failed, and no answer was wrong. All were served but one frame, also in the healthy run.

| From about the eighth second | Hot write p99, ms | The longest |
|---|---|---|
| No fault | 148 | 747 |
| A server is killed | 377 | 1,124 |
| A server is paused for 10 s | 310 | 1,116 |
| A server restarts with an empty disk | 271 | 1,028 |
| A server's packets are 50 ms late | 340 | 1,233 |
| Three mounts are paused for 5 s | 170 | 5,033 |

A healthy run of 60 s had a p99 of 885 ms, with a bad first quarter of a minute, against 234 and 116 without this design. Whether false reports or the machines caused that is not known.

## Mounts that miss different servers

No server is at fault here. A mount released a lock at five servers, and the waiter needed the sixth, where the lease ran on for 2 s. Sending the waiter to the home would not do: with two mounts in the queue, two servers keep such a grant.
So the mount surrenders its lease through the servers that it does reach. The p99 stays high, because every home has a mount that cannot reach it.

## A hung disk's memory

A server with a hung disk grew by 8 MiB a second, to 1.2 GiB in 150 s. The limit on what waits for the disk counted the WAL, and not the large writes that go straight to the extent store. Now it counts both, and the server levelled off at 0.7 to 0.9 GiB over 330 s.

## Readers that yield together

A holder that yielded to nobody kept the time of its first recall, so that it would lose its session after 7 s. Twenty that yielded together each seemed to yield to the one before, and only the first kept that time.
A correct client yields only when it has been told of an older ticket. So any other yield now counts as a release, and the timer is gone. A client that simply ignores a recall still holds a writer up for 9 s.

## A server that lags in detail

As of 01f28ed8.

A server on a slow or lossy link, on a hung disk or short of processor time still answers, so no timeout gets round it. Its peers judge it instead, by comparing it with each other.

1. Each server probes its five peers twenty times a second, or five times while it has no work. A probe and its answer are each too large for one packet of 1,500 bytes, so a wrong MTU shows too.
2. A peer is **late** while its round trip, or its oldest sync, takes 10 ms more than three times the median peer's recent worst.
3. Nobody is newly found late while the set is overloaded, which is when two probes in a row have queued for 1 ms at most of the peers. The busiest server would otherwise lose its work to one that then became the busiest. The probes
   slow down meanwhile, to one in 2 s.
4. A server **reports** a peer that has been late for 0.2 s to all its clients. It reports nobody new while another peer is down, or has lagged in the last second: a set can do without only one server.
5. A server that two report is the set's **laggard**: its home needs one of those two for every write. All clients hear the same reports at the same moment. If each went by its own pings, two homes would fight over the locks.

The laggard still votes, and is sent every log entry. But:

- Clients pass over its home, and take back what they had forwarded to it. That home declines whatever still reaches it. If it is cut off from those that report it, it can tell by the leases that it is refused.
- No server renews the leases of that home, whose pings might arrive long before its releases. Those leases already shrink while any peer finds it late, which the peers tell each other in their probes' answers. So its grants end 0.6 to 0.8 s after its trouble began.
- A new lock term does not start on five grants that include the laggard's, while the sixth may still come. An entry commits only on its members, and would wait for the laggard. An entry that does so anyway
  is abandoned and run again, once five other servers can take it. So is an entry that waits for a server whose disk has just filled up.
- Recoveries and fetches wait for the laggard only if they cannot do without it.
- It collects only the garbage that no peer has, since others might have to wait for the locks that it takes.

A report outlasts the lag by 2 s, and by four times as long after each relapse, up to 128 s. A starved server is quick whenever it has no work, and would otherwise get that work back every few seconds.
A report ends sooner if its server restarts, or if another begins to lag, unless that one did so within 2 s of the report and so may only have inherited the work.

## A dead connection to a live server in detail

As of 01f28ed8.

A set that lacks one server cannot commit without all the other five, so it cannot wait for TCP to give up on a connection. If a ping then goes unanswered for 0.1 s and the kernel is
retransmitting, the client opens a standby connection. If that gets through, and the old one is still retransmitting after 0.4 s, the client starts a new session on the standby.
