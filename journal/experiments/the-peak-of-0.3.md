# The peak of release 0.3

## The question

What does this release serve of the studio's peak, beside the last release and the floor? The figure is defined on separate machines, and [their shape matters little](six-hundred-machines.md), so we took the cheapest: 12 servers and 30 machines with 20 mounts each.

## The runs

All 42 machines were virtual, with 8 cores. Each run began cold and lasted 60 s, or 20 s for the floor, at 90,000 a second unless it says otherwise. They ran in this order, with one generator, and none is left out. No call failed, and no answer was wrong.
The machines lacked the package's setting of `fs.fuse.max_pages_limit`. Times are in ms, and the four middle columns are a call's mean time by itself. [The reports](../../results/cluster/0.3) have every kind.

| Run | Served: all, worst kind | Hot write p50 | Its p99 | Hot write | Hot append | Rename | Publish | Echo | A server's packets a second | Servers' µs for an operation | Cores stolen from a server: mean, worst |
|---|---|---|---|---|---|---|---|---|---|---|---|
| The floor | 100.0%, 100% | 7 | 58 | 8 | 13 | 15 | 15 | 3.0 | 27,000 |  | 0.7, 2.8 |
| **70717ab7** | 89.0%, 68% | 7,650 | 21,475 | 45 | 84 | 132 | 331 | 6.8 | 51,000 | 282 | 0.9, 3.6 |
| b0e84e99 | 77.7%, 43% | 18,254 | 38,118 | 39 | 91 | 136 | 1,015 | 12.3 | 67,000 | 381 | 0.7, 2.4 |
| **70717ab7** | 91.5%, 79% | 5,335 | 22,951 | 38 | 79 | 127 | 354 | 6.0 | 56,000 | 284 | 0.7, 2.3 |
| b0e84e99 | 75.7%, 40% | 18,790 | 39,728 | 48 | 107 | 160 | 1,050 | 10.8 | 68,000 | 375 | 0.9, 3.2 |
| **70717ab7** | 92.0%, 70% | 4,194 | 23,220 | 39 | 80 | 124 | 248 | 6.5 | 55,000 | 283 | 0.9, 3.2 |
| b0e84e99 | 77.1%, 45% | 18,254 | 37,581 | 38 | 99 | 140 | 963 | 11.2 | 66,000 | 385 | 0.8, 2.5 |
| The floor | 100.0%, 100% | 6 | 48 | 7 | 7 | 10 | 10 | 2.0 | 27,000 |  | 0.5, 1.6 |
| 70717ab7, at 60,000 | 99.5%, 91% | 143 | 8,288 | 37 | 82 | 114 | 269 | 4.9 | 50,000 | 351 | 0.9, 1.8 |
| 70717ab7, at 45,000 | 100.0%, 99% | 36 | 1,065 | 30 | 63 | 92 | 209 | 6.3 | 45,000 | 395 | 1.0, 3.0 |
| The same, for five minutes | 100.0%, 100% | 27 | 419 | 24 | 50 | 73 | 167 | 4.8 | 46,000 | 384 | 0.8, 2.1 |

## What it shows

1. **The target is missed by far.** At 90,000 a second the volume falls behind, so its p99 is a backlog, and about 400 times the floor's. At half the load it is 20 times in the first minute, and 8 times over five.
2. **It serves twice the hot writes that b0e84e99 does,** 78 to 90% against 41 to 46%. A hot write by itself is no quicker. The gain is in the publishes and the first reads that share its thread.
3. **Only the run of five minutes at 45,000 counts.** The minute at that rate lacked one frame of 97. The long run did not drift: the median second's p99 of hot calls fell from 549 ms in its first minute to 321 in its last. Its longest small call took 1.04 s.
4. **The hop is still what limits it.** The echo takes 5 to 7 ms at every load from 45,000 up, against 2 to 3 beside the floor. A hot read takes 3 to 8 ms more than the echo, and we have not traced that.
   We have had no network without a tunnel, so we cannot say how much of the miss a studio would see.
