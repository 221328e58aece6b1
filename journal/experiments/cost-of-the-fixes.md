# What a round of bug fixes cost

We alternated a4ad545f and 65a5f55f three times on a quiet virtual machine of 32 cores, with 12 servers and 32 mounts, and ran
each `sixfold bench` workload for 5 s after 1 s of warm-up. 65a5f55f has the fixes, but also the speed work that followed
a4ad545f, so the figures are the net of both.

| | a4ad545f, median | a4ad545f, worst | 65a5f55f, median | 65a5f55f, worst |
|---|---|---|---|---|
| `lone`, p50 in ms | 1.16 | 1.26 | 1.13 | 1.16 |
| `lone`, p99 in ms | 2.34 | 2.95 | 2.02 | 2.05 |
| `lone`, a second | 287 | 261 | 301 | 294 |
| `manifest` with 29 writers and 3 readers, p50 in ms | 3.11 | 3.47 | 3.23 | 3.31 |
| `manifest`, p99 in ms | 7.24 | 7.77 | 7.60 | 7.64 |
| `manifest`, writes a second | 8,305 | 7,537 | 7,980 | 7,805 |
| `rename` with 32 clients, p50 in ms | 14.9 | 21.2 | 14.0 | 14.3 |
| `rename`, p99 in ms | 23.3 | 35.9 | 22.2 | 23.3 |
| `rename`, a second | 1,871 | 1,298 | 2,014 | 1,961 |
| 300 files of ten 1 KiB writes each, with write-behind, in ms | 2,264 | 2,268 | **2,584** | 2,863 |
| `seal` of that tree, in ms | 41 | 42 | **71** | 77 |
| `snapshot create`, in ms | 40 | 42 | 38 | 44 |
| `snapshot restore --to` of that tree, in ms | 441 | 496 | **778** | 832 |

Three medians, in bold, are worse than the older build's whole range: the small files take 14% longer, `seal` 30 ms longer, and
the restore 76% longer, though one of its three runs took only 429 ms. Three are better than that range: `lone`'s p99 by 14% and
its rate by 5%, and `rename`'s p99, which clears the older build's best run by only 0.1 ms. The rest lie within it.

The older build's worst `rename` figures all come from one run, in which the virtual machine waited 18 s in all for its host's
processors, against at most 5 s in the others.
