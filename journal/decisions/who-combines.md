# Who combines: a server, although the holder is quicker on one hot file

Status: current.

A server or the holding client: both built, both timed.

Waiters on a hot inode hand their operations to one lock holder, which puts them all in one record. That holder can be
the client inside a server, or the mount that has the lock already. We built both.

## The holder as combiner

Commit e34bb57 adds it as `--locking holder`, and 6d8fa05 takes it out again. Clients never talk to each other, so a
waiter sends its relay to the usual server, which forwards it to the holder in its lock table and passes the answer
back. The holder keeps that post while relays keep coming, and other polite requests are turned away. The server
translates each deadline to the holder's clock, from the time in its last ping. Receipts work as before.

It needed one rule that a server does not. A mount lends names to its kernel, and the kernel would not hear of a
guest's rename. So a guest's update waits until the loans have run out, and a mount with guests lends nothing.

It passed every check of `sixfold bench` in the runs below. It was never put through the simulator.

## Speed

Both modes ran from one build of e34bb57, with switches for other experiments added and left off, on a quiet 32-core
virtual machine. There were two sets of servers and 40 writers or movers for 3 s, or 120 clients for 5 s in `peak`.
Three rounds, each in random order. The floor in those rounds was 19,460, 20,529 and 20,634 writes a second, with a
p99 of 3.8 to 4.1 ms.

| | combiner | a second | p99, ms | CPU for each operation, µs |
|---|---|---|---|---|
| `manifest` | server | 7,312, 7,604, 8,002 | 12.6, 13.7, 11.5 | 860, 874, 754 |
| | holder | **8,370, 7,982, 9,748** | 11.4, 11.8, 10.0 | 942, 985, 792 |
| `log` | server | 8,077, 7,668, 7,982 | 11.8, 11.6, 11.3 | 847, 905, 811 |
| | holder | **9,365, 9,347, 10,808** | 10.5, 10.3, 9.4 | 927, 923, 828 |
| `rename` | server | **2,296, 2,241, 2,284** | 34.9, 30.8, 34.6 | 7,096, 7,218, 6,926 |
| | holder | 1,966, 1,951, 2,045 | 39.3, 33.3, 35.9 | 8,220, 8,767, 8,150 |

The slowest writer did at least 0.90 of the mean in every run. `peak` is an open loop, and both modes fell behind in
it:

| combiner | p50, ms | p99, ms | share served |
|---|---|---|---|
| server | **64, 72, 33** | **868, 1,132, 512** | 0.967, 0.967, 0.991 |
| holder | 155, 102, 82 | 1,468, 1,250, 1,158 | 0.959, 0.967, 0.982 |

We had expected the holder to lose everywhere, since it adds a round trip. On one hot file it won all six pairs, by 5
to 35%. Our guess is that a server's combiner shared one thread and one mutex with the server's own sockets and
records, while the holder gives that work a core of its own. We did not test the guess. Commit 392954c has since moved
the clients' sockets out of that mutex, and we have not repeated the comparison. On loopback the extra round trip is
nearly free.

Across machines it is not. With the writers on 22 machines and round trips of 1 to 2 ms, one run each of the same build
gave 9,253 writes a second on `manifest` with a server combining and 6,702 with the holder; 9,828 and 7,440 on `log`; and
2,532 and 1,635 renames. See [peak.md](../experiments/peak.md#forty-writers-across-machines).

## When the combiner is busy or gone

These are single runs, on a 32-core virtual machine at a load average of about 60 from other work.

One mount was confined to one core during `manifest`, beside one or four spinning processes. It was the holder, or for
the server's mode an ordinary writer. The figures are writes in the first second, before that, and in each of the last
three.

| combiner | spinners | before | after | p99 after, ms |
|---|---|---|---|---|
| server | 1 | 7,959 | 4,321, 10,642, 10,313 | 25, 10, 10 |
| holder | 1 | 9,265 | 7,817, 8,590, 6,508 | 14, 13, 18 |
| server | 4 | 8,035 | 9,490, 12,420, 12,508 | 14, 9, 7 |
| holder | 4 | 5,880 | 2,909, 3,039, 2,780 | 41, 56, 54 |

Then ten mounts appended to one file while the combiner's process was killed or paused. This is the longest call on
any other mount. None of those failed, and every acknowledged line was in the file once.

| combiner | killed | paused |
|---|---|---|
| server | 390 ms | 433 ms |
| holder | 1,689 ms | 1,438 ms |

The gap is the lease: 450 ms for the client in a server, and 2 s for a mount. A short lease for mounts would have
every one of them ping over four times as often.

## The choice

The server combines. It is ahead on renames and on the mixed load, and uses less CPU on the three closed loops. One
busy render node cannot slow everybody else, and losing the combiner costs under a second. It is also about 170 lines
less. The price, on this machine, is the holder's lead on a single hot file.
