# Six hundred mounts and one scheduler

Idle cores beside growing queues, and why fewer packets did not help.

## The problem

On one 32-core machine, `peak` fell seconds behind at 30,000 operations a second. We had [put that down](busy-machines.md) to the cost of an
operation, and went looking for messages to save. But four or five cores were idle while the queues grew, and we had passed over that.

## What we tried

200 mounts at 30,000 a second, from cold, three runs each. [The raw lines](../../results/one-machine/crowding.txt) have more variants, and commit a04d924 has the
code of all of them. The two blocks ran on different machines, and the second had the quicker looks described below.

| | Hot write p50, ms | p99 | µs an operation |
|---|---|---|---|
| As it was | 422-566 | 2,953-3,741 | 971-1,039 |
| A client's own small writes go through a combiner: 2 packets, not 12 | 512-612 | 3,473-3,876 | 925-961 |
| TCP is asked to hold its acknowledgements back | 401-531 | 2,584-3,523 | 976-1,005 |
| A node that wakes interrupts nobody (`SCHED_BATCH`) | 331-451 | 2,500-3,137 | 944-968 |
| Each mount keeps to one core | 26-34 | 621-889 | 958-984 |
| | | | |
| As it was | 115-246 | 1,283-2,047 | 934-953 |
| Mounts keep to one core, and do not interrupt | 9-13 | 308-407 | 939-941 |
| The same, but to four cores | 32-57 | 2,013-2,315 | 934-939 |
| One core, and servers do not interrupt either | 7-10 | 210-300 | 921-926 |
| One core, and each server keeps to three | 5-7 | 177-231 | 922-944 |
| One core, and servers have twelve to themselves | 51-69 | 671-1,049 | 844-859 |
| One core, and servers have real-time priority | 52-56 | 2,106-4,899 | 1,356-1,372 |

**The wrong guess was that fewer messages were the only large saving.** Relaying a client's own writes cut the packets by only 3 to 6%, for it also served
more, and it made those writes six times slower. Pinning saved no processor time at all, and cut the median twentyfold.

We think that a mount which a server wakes is pulled onto that server's core, and then waits behind a thread with 28 times its weight. That fits four
cores being far worse than one. We did not trace it. This load is also close to what the machine can do, where a little capacity goes a long way.

## What we chose

With more mounts than cores, `sixfold dev up` keeps each mount on one core and each server on three, and none of them interrupts. A server on three cores
also makes one lane for small messages instead of three, which saved 7% of the processor time with 600 mounts.

**This is for clusters on one machine only.** A studio's client has one mount and should interrupt its renderer, so `sixfold mount` and `sixfold server` are as they were.
The price is that a mount in a crowded cluster cannot use a second core for a stream, even while the others are idle. And two busy combiners may share
cores, which is our guess for one `manifest` run of 11,808 writes a second among others of 16,000.

**Under overload it may be unfair.** With 600 mounts at 30,000 a second, 92% was served, yet the stat p99 was 30 s after half a minute of warm-up. At 38,000 the same machine did 36,000. So it
had time to spare, which some programs did not get: we suspect those whose mount shares its core with a busy server, and cannot move. [The whole comparison](results-of-0.1.md#on-one-machine) has the other figures.

## Quicker looks

Two-thirds of `peak` is answered from the cache, but each such look became a call, with an id, a channel and a pass over its inode's queue. A stat or lookup under a calm
lock is now answered on the spot, by the code that already let those overtake records. A request's task also shrank, by boxing its rare paths. We did not time these
alone: the cost of an operation was 3 to 5% lower in the second block above, which is another machine.

## What lost: spreading the side locks out

In a cold start each client took about 130 side locks within four seconds, as many as it took on the directories themselves. Those for loans only save time, so we let a client ask for five
a second (b7b2950). With 200 mounts the hot p99 was 317, 338 and 914 ms, against 354, 419 and 466. With 600 at 27,000 a second it was 566, 570 and 1,409, against 463, 721 and 893.
The worst run of each side had the busiest host. We could show no gain, and took it out.

## On separate machines

None of this helped there. 12 servers of 8 cores and 600 mounts on 30 machines of 6 ran `peak` at 90,000 a second, while we changed the scheduling every ten seconds.

| | Median of the seconds' hot write p99, ms |
|---|---|
| As it comes | 127 |
| Nobody interrupts | 108 |
| Ordinary priority | 124 |
| Both | 124 |
| Nobody interrupts, and all keep to some cores | 146 |

Single seconds ran from 53 to 447, so those are all alike. Relayed own writes with late acknowledgements gave a p99 of 348 and 95 ms in two runs. Between and after them, neither
gave 2,835 (a cold start's backlog had not cleared), and late acknowledgements alone 162. That may be a gain, but the network's own round trip varied as much from run to run, and it
surely made a client's own writes slower: a p99 of 208 and 76 ms against 58 and 36. We left it out.

**The bottleneck there is the network.** Under this load a bare round trip between servers took 4 to 9 ms at the median and 10 to 22 at the p99. The threads of its tunnel
waited two to four seconds a second for a processor, on machines that were not half busy. A client's own write is one round trip and one sync, with no queue and no lock, and
its p99 was 39 ms. A hot write is two round trips, and no design of ours would get it under 20 there.
