# A busy server lets its work gather

Status: current.

It adds to [the crew](crew.md), and takes the place of [waves](../experiments/waves.md).

## The problem

On 42 machines an operation cost the servers 793 µs at 20,000 a second, and 419 µs at 57,000. So each further operation cost 218 µs, and nearly a core of each server went on being awake at all.
No mutex was full. The six workers had 17% each, so every station's state kept moving between cores.

[The account](../experiments/what-a-server-sends.md) shows where that goes. A third of the time is sockets, sleeps and syncs, which cost the same for one message as for twenty.
The rest is flat, and is mostly waiting for memory: accessors of one line lead the profile, and a load that misses the caches takes 170 to 330 ns in these virtual machines.

## The design

A crew that has long been woken more often than twice in the network's round trip keeps to that pace, and at most 1 ms lies between two of its looks. It calls a second worker only when a sweep takes 0.5 ms more than that.
So each peer gets one packet in that time, for all inodes, and one sync serves them all. The first 32 looks after a lull wait for nothing, so a lone writer never does.

The round trip is the kernel's least, to the nearest peer. The smoothed one would include a peer's syncs, and so slow a hot file down on a fast network.
**On such a network nothing changes:** at 0.1 ms the pace is 50 µs. The gain is for networks on which a packet is dear.

To the protocol this is only a slower network, so the simulator's times do not move.

## What each change gains

One set, 200 clients without FUSE 2 ms away, `peak` at 18,000 a second, 6 s after 2 s of warming up, on 32 quiet cores. The builds took turns, and every answer was right.
Each row but the first also calls the same worker first, which by itself is the second row.

| | Servers' µs an operation | Syncs | Hot write p50, ms | Its p99 |
|---|---|---|---|---|
| Before, 84b1574f | 510, 509, 503 | 0.37, 0.35, 0.37 | 22.5, 16.6, 18.4 | 596, 445, 484 |
| No pace | 512, 524, 489 | 0.43, 0.35, 0.39 | 14.0, 16.4, 17.6 | 234, 354, 994 |
| A pace of 0.5 ms, and help after 0.5 ms | 474, 497, 487 | 0.36, 0.31, 0.33 | 12.8, 15.0, 15.0 | 344, 331, 247 |
| The same, with help after 2 ms | 412, 423, 416 | 0.31, 0.33, 0.30 | 23.3, 13.6, 17.4 | 1,418, 254, 491 |
| **A pace of 1 ms, and help after 1 ms** | **394, 422, 414** | 0.29, 0.27, 0.28 | 12.9, 14.4, 14.0 | 350, 294, 354 |
| The third row, with huge pages for the heap | 469, 438, 465 | 0.30, 0.37, 0.35 | 17.4, 14.3, 12.6 | 734, 531, 186 |
| The third row, with a write-ahead log of 16 MiB and not 64 | 511, 481, 511 | 0.34, 0.38, 0.34 | 13.5, 16.1, 14.2 | 231, 302, 244 |

The product has a pace of 1 ms and help after 1.5 ms, which lies between the two best rows. It saves a fifth of the servers' time. The latencies are those of bursts that fill the machine, and show only that the wait costs nothing there.

- **Most of the gain is from staying on one thread,** which the pace makes safe for longer. Packets fell by under a tenth, since two thirds of them are to or from clients.
- **A disk of 8 GiB had a log of only 16 MiB,** and so a checkpoint every second at the peak, on threads that took a quarter of the server. The log is now a 128th of the disk, up to the same 64 MiB.
- **Huge pages gain 6%,** and cost each server about 80 MB. The allocator is set for the whole program, and a mount loses by them. They stay off. `MIMALLOC_ALLOW_THP=1` turns them on.

## Wrong guesses

- That calling the same resting worker each time would keep its core and heap warm. It gained nothing, and was taken out.
- That one mutex guards the home and the replica. They have one each, and on the cluster the two together were held for about a core's time.
- That cached reads fall behind because leases lapse. At 60,000 a second 99.4% of them were served, and a home renewed a fifth as often as it ran a call. They are slow because they are not cached: see the account.
