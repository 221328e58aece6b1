# What the mount's five rules, pointers and admission cost

`scripts/time-all` on an idle virtual machine of 32 cores, with 12 servers and 32 mounts. We alternated 1bebff9 and 6a97610
three times, and give each one's worst run. Every answer was checked. 6a97610 has all the mechanisms, but not their later fixes.

| | 1bebff9 | 6a97610 | 1bebff9, 2 ms apart | 6a97610, 2 ms apart |
|---|---|---|---|---|
| `lone`, p50 in ms | 0.97 | **1.02** | 3.18 | 3.24 |
| `manifest`, writes a second | 9,087 | 9,717 | 3,335 | 3,610 |
| `log`, appends a second | 3,912 | 4,751 | 1,168 | 1,666 |
| `rename`, a second | 2,387 | **2,316** | 1,116 | **965** |
| `peak` at 10,000 a second, hot write p99 in ms | 1,216 | 1,019 | 4,597 | 4,463 |
| The same, served | all | all | 94% | 93% |

Notices gain most where round trips count. We take the renames' loss for the sync that a change across sets now waits
for, but have not timed that change alone. We have not found the lone write's 50 µs.

**These workloads missed a regression.** One machine appending while another overwrote the same file stalled both for 0.5 s,
again and again. No workload mixes kinds of change on one file. [Random mixes](breaking-the-five-rules.md) found it.

## The promises

The 75 fault scenarios ran on a9711c1 with seed 731208, while other work kept the load between 100 and 200. No scenario lost
data or gave a wrong answer. The limits on waits (W1, W2, W4, W5, W6, W9 and W10) were broken, with calls of up to 4.6 s. A bystander
waited up to 0.4 s for a core, so the run cannot tell whether the product or the load did that.

## The checks

`.ci/run` in a fresh checkout took 24 minutes beside the same load, of which the tests took 15.
