# The studio's peak

600 mounts at 90,000 operations a second: six bottlenecks, and faults under that load.

The number that matters is the p99 of a hot write while 600 mounts offer 90,000 operations a second. The target is 20 ms.
**We measured 109 ms, with warm caches, on separate machines.** This is how it got there, and what is left.

The machines: 12 servers of 8 cores and 30 clients of 6, all virtual (AMD EPYC), with encryption on and TCP's cubic. Their
packets go through a tunnel in user space. Idle, a round trip took 1 to 2 ms, and the floor for one durable write was
1.4 ms. Every figure here is one run.

## Bottlenecks, in the order met

**1. Servers starved of processor time** (one machine). With 120 mounts a round trip took 100 ms while the servers used a
tenth of a core each. We guessed at disk reads under the mutex. The scheduler's own counts showed otherwise: a server's
thread waited eight times as long as it ran. Servers now raise their priority, and the mutex is handed over fairly
(b73234e). Part of that first figure was other work on the machine.

**2. Probes fed the overload.** Any call that was in flight at a tick pinged six servers. Now only one that has waited
100 ms does.

**3. Handshakes at first use.** 600 mounts met the second set at the same moment, gave up after 3 s and started again, and
programs got `EROFS` from healthy servers. A mount now calls every server when it starts.

**4. The guard on directory moves.** See [names.md](../decisions/names.md). Until it went, the run failed.

**5. System calls under the server's mutex.** Writes took 20 ms where a round trip took 2 and a sync under 1. We blamed the
disks, and moved the data to a plain file system, and then to tmpfs. On tmpfs a "sync" still took 8 to 16 ms, which gave it
away: the finished sync was waiting for the mutex, behind reads and writes on hundreds of sockets. Client sockets now have
lanes of their own (392954c), and four records may be in flight instead of two.

| From cold caches, p99 of each second on one client machine | after 5 s | 15 s | 20 s and later |
|---|---|---|---|
| before, on the plain file system | 2.9 s | 7.5 s | growing, to 13 s |
| before, on tmpfs, with eight in flight | 2.1 s | 4.2 s | about 5 s |
| with lanes | 2.4 s | 0.3 s | 0.3 to 1.1 s |

Lanes cost wake-ups: on one busy machine with 43 mounts, `manifest` did 8,458 and 9,393 writes a second with them, and 9,222
and 10,465 without. So a server uses them only beyond 80 connections (8dbdbb9).

**6. The tunnels.** This is where it stands. A server's tunnel thread uses 0.7 to 1.0 of a core at 26,000 to 54,000 packets
a second, while all of Sixfold's threads there use 1.2 to 1.4 of 8 cores. Under that load a bare TCP connect between servers
takes 1.7 to 4.9 ms at the median and 5 to 15 ms at the p99. A hot write is two round trips and a sync. Each client's hot
writes come from one thread, so in a burst they queue once one takes over 14 ms.

## Results

| | Served | Hot write p50, p99, longest (ms) | Stat p99 | Failed lookup p99 |
|---|---|---|---|---|
| 90,000/s, cold, 25 s, before lanes, with bbr | 97.8% | 98; 5,167; 8,053 | 2,701 | 2,701 |
| 90,000/s, 60 s after 25 s of warm-up | 99.9% | 21; 426; 1,376 | 4.2 | 0.9 |
| the same, with the slowest server's machine replaced | 99.9% | **15; 109; 696** | 4.4 | 1.9 |
| 45,000/s, 20 s after 15 s of warm-up, before the replacement | 100.0% | 7.8; 29; 434 | 3.9 | 0.9 |

All machines together used 570 to 740 µs an operation, tunnels included. **Renames do not keep up** at 90,000: about 4,550
of 5,000 a second are served, so their queue grows, to 21 s by the end. A rename is some eleven round trips.

**Cold caches are slow.** Each client takes a lock on six servers for each of a thousand files and a hundred directories.
That overloads the tunnels for about three seconds, and the backlog takes about fifteen to clear.

**One machine does not hold it.** On 32 cores, with other work running, 600 mounts at 30,000 a second were 98.9% served with a
hot write p99 of 493 ms, at 1.0 ms of processor time an operation. That is about 7 wake-ups and 7 segments for each. The
target was 45,000.

## Faults at 90,000 a second

One run of 105 s. One after another: a server lost power for 8 s, another was partitioned for 8 s, a third was paused for
6 s, and a fourth came back with an empty disk. Then a mount that held two hot files was killed, and another was stopped.

- **No call failed, and every answer was right.** 99.8% was served.
- With a server out, the hot write p99 of each second was 0.3 to 1.3 s, and the longest took 3.1 s with its time in the queue.
  That misses twice the healthy figure, and one second. With only five servers, every write waits for the slowest of them.
  (The first five seconds were worse still, up to 6 s, from the cold start's backlog.)
- The empty disk healed in 56 s, under load for the first 35: over 17,000 inodes and 830 MB. The p99 of each second was
  0.1 to 0.7 s meanwhile.
- Each lost holder held its files up for under 2 s.

## Forty writers across machines

Writers on 22 machines, 3 or 4 s each. The floor did 14,708 writes a second with a p99 of 5.1 ms, or 839 with a lock that
travels. Its writers share one machine, so it has one hop fewer.

| Writes a second; p99 in ms | `manifest` | `log` | `rename` |
|---|---|---|---|
| a server combines | 8,028; 11.3 | 8,368; 9.2 | 2,264; 27 |
| `eager` | 385; 268 | 366; 283 | 306; 484 |
| `per-op` | 125; 780 | 129; 726 | 230; 398 |
| at e34bb57: a server combines | 9,253; 8.1 | 9,828; 7.9 | 2,532; 23 |
| at e34bb57: the holding client combines | 6,702; 12.8 | 7,440; 11.3 | 1,635; 36 |

A lone write took 1.9 ms, against 1.4 for the floor and 8.8 under `per-op`.

With the servers' disks capped at 250 operations a second, which made a write take about 95 ms in bursts, a greedy client (64
threads, or a stream) kept nobody waiting over 122 ms under `combine`. Under `eager` the longest call took 1.2 s; a quarter of
those calls open the file first, and so take the lock more than once.
