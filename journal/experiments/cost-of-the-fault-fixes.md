# What the fault fixes cost

What correctness under faults cost: up to a quarter of the rate, wherever a path is walked.

Between 44b5a01 and 6828ed5 we fixed many wrong answers under faults and races. Among other things, the kernel [stopped caching directories](../decisions/no-loans.md), callers are
[checked where an operation runs](../decisions/permissions.md), and [all input is validated](../decisions/hostile-peers.md). Here are the two commits side by side.

The workloads are those of [scripts/time-all](../../scripts/time-all): 12 servers and 32 mounts on one fresh machine of 32 cores, for 4 s each. The builds alternated, and had no link-time
optimisation. All three runs of each are given. In the first run of 6828ed5 our cores waited 56 s for the host's, and in no other for more than 12.

| | 44b5a01 | 6828ed5 | Medians |
|---|---|---|---|
| Lone write p50, ms | 0.92, 0.97, 0.80 | 1.04, 0.93, 0.92 | No clear change |
| Open, write and close p50, ms | 1.11, 1.17, 0.94 | 1.48, 1.32, 1.32 | **19% longer** |
| `tar -x` of 1,000 files, s | 4.1, 4.0, 3.4 | 4.3, 4.1, 3.9 | No clear change |
| `ls -lR` of them, ms | 181, 149, 129 | 499, 348, 304 | **2.3 times as long** |
| `rm -r` of them, s | 1.5, 1.6, 1.2 | 1.5, 1.5, 1.4 | No clear change |
| Job start, cold, s | 4.4, 4.1, 3.7 | 5.0, 4.7, 4.5 | **15% longer** |
| Job start, warm, s | 1.8, 1.7, 1.7 | 1.9, 1.7, 1.6 | No clear change |
| An idle mount after that, MiB | 25, 25, 25 | 28, 28, 28 | 10% more |
| `manifest`, a second | 11,506; 12,087; 11,898 | 9,163; 10,296; 10,033 | **16% fewer** |
| `manifest` p99, ms | 4.6, 4.3, 4.5 | 7.5, 6.2, 6.3 | **41% longer** |
| `log`, a second | 12,504; 13,144; 13,151 | 9,867; 11,005; 9,912 | **25% fewer** |
| `rename`, a second | 3,820; 4,351; 4,093 | 2,308; 3,327; 3,141 | **23% fewer** |
| `peak` at 10,000 a second: hot p50, ms | 2.9, 2.9, 2.8 | 6.1, 4.1, 4.6 | **61% longer** |
| The same: hot p99, ms | 62, 55, 43 | 300, 200, 120 | **3.6 times as long** |
| The same: `stat` p99, ms | 55, 40, 39 | 646, 409, 440 | **11 times as long** |
| The same: processor time for each operation, µs | 1,327; 1,284; 1,281 | 1,746; 1,785; 1,839 | **39% more** |
| `frames`, MB/s written | 171, 182, 220 | 197, 236, 181 | No clear change |
| `frames`, MB/s read | 1,820; 1,915; 2,041 | 1,907; 1,945; 1,806 | No clear change |

Work on an open file costs what it did. Whatever walks a path costs more. That fits the end of the kernel's cache of directories, since each step of a path is now two requests to the mount.
**It is an inference:** we timed no commit in between.

`peak` had only one second to warm up, and shared its cores with the servers. So its tails show a cold start on a crowded machine, and probably overstate what a farm would see. We did not check that.
