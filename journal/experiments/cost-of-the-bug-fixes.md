# What the fixes of the review's bugs cost

What the fixes of the bugs below cost together: little on one machine, and over a third of large writes where the link is the limit.

Each [bug's entry](../bugs) has its own costs. These are the fixes together, timed in turn against 4a7cdd4 on an idle virtual machine with 32 cores:
three runs of each of `scripts/time-all target/release/sixfold lone manifest frames log rename`.

| | 4a7cdd4: median, range | f163b65: median, range | Change |
|---|---|---|---|
| `lone`, p50 of a write | 0.85 ms, 0.84 to 0.91 | 1.00 ms, 0.89 to 1.02 | 17% longer |
| `lone`, with `open` and `close` | 1.18 ms, 1.18 to 1.27 | 1.56 ms, 1.36 to 1.59 | 32% longer |
| `manifest`, writes a second | 10,260, 9,780 to 10,850 | 8,530, 8,320 to 9,340 | 17% fewer |
| `manifest`, p99 | 6.0 ms, 5.7 to 6.5 | 8.1 ms, 7.4 to 8.5 | 36% longer |
| `log`, writes a second | 10,010, 9,660 to 10,070 | 3,600, 3,040 to 3,760 | **64% fewer** |
| `log`, p99 | 8.1 ms, 7.8 to 9.9 | 16 ms, 16 to 20 | Twice as long |
| `rename`, renames a second | 3,680, 3,590 to 3,990 | 2,470, 1,940 to 2,820 | 33% fewer |
| `frames`, written | 224 MB/s, 178 to 238 | 181 MB/s, 166 to 190 | 19% less |
| `frames`, read | 1,720 MB/s, 1,560 to 1,780 | 1,490 MB/s, 1,400 to 1,620 | 14% less |

The ranges overlap only for `frames` and the lone write. We did not time the fixes one by one. The likely causes are that each append now [waits for the machines that follow the log](../bugs/log/watchers-slow-a-hot-file.md),
and that a rename [takes two syncs](../bugs/names/refusal-moves-times.md).

## The later fixes

The same runs, for the fixes from ba1026c to d4363e4. The ranges overlap in every row, so they show no further cost.

| | ba1026c: median, range | d4363e4: median, range |
|---|---|---|
| `lone`, p50 of a write | 1.10 ms, 0.97 to 1.12 | 1.10 ms, 0.98 to 1.12 |
| `manifest`, writes a second | 8,280, 6,660 to 9,260 | 8,350, 8,060 to 8,430 |
| `log`, writes a second | 3,300, 3,070 to 3,510 | 3,450, 3,380 to 3,500 |
| `rename`, renames a second | 2,280, 2,260 to 2,550 | 2,180, 1,730 to 2,590 |
| `frames`, written | 155 MB/s, 103 to 188 | 168 MB/s, 155 to 182 |
| `frames`, read | 1,430 MB/s, 1,410 to 1,440 | 1,360 MB/s, 1,280 to 1,680 |

## The last fixes

The same runs, for the fixes from 7870b3d to af70e9a. The ranges overlap in every row. Four later fixes to file locks have not been timed, and none of these loads takes such a lock.

| | 7870b3d: median, range | af70e9a: median, range |
|---|---|---|
| `lone`, p50 of a write | 0.99 ms, 0.95 to 1.00 | 1.03 ms, 0.95 to 1.05 |
| `manifest`, writes a second | 8,740, 8,270 to 9,030 | 9,040, 8,590 to 9,170 |
| `log`, writes a second | 3,680, 3,550 to 3,830 | 3,650, 3,240 to 3,800 |
| `rename`, renames a second | 2,570, 2,250 to 2,690 | 2,780, 1,970 to 2,850 |
| `frames`, written | 182 MB/s, 144 to 189 | 188 MB/s, 188 to 193 |
| `frames`, read | 1,700 MB/s, 1,390 to 1,710 | 1,490 MB/s, 1,480 to 1,650 |

## The first fixes alone

9b2ac25 has the ring on every entry and credit for writes, but no watches.

| | 4a7cdd4: median, range | 9b2ac25: median, range |
|---|---|---|
| `lone`, p50 of a write | 0.96 ms, 0.95 to 1.00 | 0.99 ms, 0.98 to 1.10 |
| `lone`, with `open` and `close` | 1.38 ms, 1.35 to 1.47 | 1.42 ms, 1.38 to 1.57 |
| `manifest`, writes a second | 9,570, 9,420 to 9,600 | 9,760, 9,210 to 10,400 |
| `manifest`, p99 | 6.6 ms, 6.6 to 6.7 | 6.5 ms, 6.1 to 6.9 |
| `frames`, written | 213 MB/s, 173 to 219 | 187 MB/s, 177 to 196 |
| `frames`, read | 1,730 MB/s, 1,430 to 1,730 | 1,510 MB/s, 1,470 to 1,680 |

The ranges overlap in every row, so three runs of four seconds prove no difference. The medians of `frames` are an eighth lower, which is the direction that the ring must push them:
a large write now sends 2.5 times its size, and its extra fragments pass through the WAL. Loopback hides most of that. Where a link of 1 Gbit/s was the limit, 600 writers fell from about 75 MB/s to 47.
