# What the new structure cost

What the new structure cost in speed, and why the code grew.

Between 6828ed5 and b2f44fc we parted the log from the file system, gave modules private state, gave every stored and sent value a form of its own, and
[removed eight special cases](trimming.md). We had expected the code to shrink, and the speed to stay but for those removals. Only the second came close.

## Speed

The workloads are those of [scripts/time-all](../../scripts/time-all), on one fresh machine of 32 cores. The release builds alternated, and all three runs of
each are given. In the first run of both, our cores waited 69 s for the host's.

| | 6828ed5 | b2f44fc | Medians |
|---|---|---|---|
| Release build, s | 209 | 75 | |
| Lone write p50, ms | 0.85, 1.01, 0.82 | 1.06, 0.90, 0.87 | 6% longer, within the range |
| Open, write and close p50, ms | 1.22, 1.43, 1.16 | 1.48, 1.26, 1.20 | No clear change |
| `manifest`, a second | 10,800; 9,573; 11,372 | 8,842; 9,470; 9,981 | **12% fewer** |
| `manifest` p99, ms | 6.1, 6.8, 5.6 | 8.2, 7.6, 7.1 | **25% longer** |
| `log`, a second | 10,057; 10,476; 12,115 | 9,088; 9,749; 9,374 | **11% fewer** |
| `rename`, a second | 2,619; 2,998; 3,385 | 2,305; 3,064; 3,265 | No clear change |
| `rename` p99, ms | 19.5, 17.6, 17.4 | 23.6, 21.5, 18.0 | **22% longer** |
| `peak` at 10,000 a second: hot p99, ms | 223, 98, 149 | 192, 175, 185 | 24% longer, within the range |
| The same: `stat` p99, ms | 566, 296, 298 | 449, 277, 283 | No clear change |
| The same: processor time for each operation, µs | 1,578; 1,588; 1,579 | 1,581; 1,676; 1,663 | **5% more** |
| `tar -x` of 1,000 files, s | 4.1, 4.3, 3.5 | 4.4, 3.7, 3.7 | No clear change |
| `rm -r` of them, s | 1.4, 1.5, 1.4 | 1.5, 1.4, 1.2 | No clear change |
| `frames`, MB/s written | 137, 196, 202 | 168, 206, 192 | No clear change |

The removals alone cost `manifest` 11%, so the layers, the new encoding and the thinner link-time optimisation together cost little. These losses come on
top of [those of the fault fixes](cost-of-the-fault-fixes.md).

## Size

These are the lines of the product's crates, without tests, comments or blank lines.

| | 44b5a01 | 6828ed5 | b2f44fc |
|---|---|---|---|
| The client: now `log` and `fs` | 5,596 | 6,261 | 8,195 |
| The server: now `replica` and `server` | 2,216 | 3,423 | 4,624 |
| The protocol: now with `erasure` and `format` | 1,320 | 2,166 | 2,165 |
| The network: now `machine`, `transport` and `cluster` | 2,319 | 2,435 | 2,486 |
| `store` | 2,963 | 3,477 | 3,589 |
| `fuse` | 1,910 | 2,854 | 3,061 |
| The commands | 2,598 | 3,045 | 3,029 |
| All | 18,922 | 23,661 | **27,149** |

The structure was meant to add nothing, and added 15%. Some of that is new work: the logs of slow requests, the assertions, the tables of forms, and the
handling of [forks](../decisions/wrong-folders.md). Most is the price of private state. A field that another file used to read became a method, and a part that used to
reach its neighbours through one struct now takes them as arguments. Our wrong guess was that the removals would pay for this. We did every crate's
rewrite side by side, and counted only at the end. No pass has yet tried to shrink `log`, `fs` or `replica`, where nine tenths of the growth is.
