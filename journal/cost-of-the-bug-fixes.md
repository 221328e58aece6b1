# What the fixes of the review's bugs cost

Each [bug's entry](README.md#bugs) has its own costs. These are the fixes together, timed in turn against 4a7cdd4 on an idle virtual machine with 32 cores:
three runs of each of `scripts/time-all target/release/sixfold lone manifest frames`. The later build is 9b2ac25, which has most of the fixes, among them the ring on every entry and credit for writes.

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
