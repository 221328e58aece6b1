# A machine for each mount

## The question

Do a job's start, the peak and the promises about locks hold when each of 600 mounts has a kernel and a network of its own? No run has had more than [243 machines](scale.md#243-machines).
Only 600 machines can say. They get one core each, and the twelve servers eight.

## The runs

**We were refused more than 500 machines,** so there were 480 clients, and we did not go on to 1,000. The build was a4ad545f, and each figure is one run. No call failed, and no answer was wrong.
We failed to fetch three machines' reports, and the total was among them, so the figures are of the other 477.

| All 480 at once | Median | Longest |
|---|---|---|
| Mount; write a first file, s | 0.9; 1.5 | 1.1; 1.6 |
| Read the same 1,000 files of 8 KiB, s | **73** | 73 |
| Read them again, s | **21** | 21 |
| A change to one of those, while they are read, s | 0.3 | 0.6 |
| Append a line to one file, three times, s | 0.5 to 0.6 | 0.75 |
| Take a turn at one counter under `flock`, s | 7.8 | 15.7 |

Every line was there once, the counter came to 480, and every mount saw the changes. The appends were to come just as the file's holder was killed or stopped. The reads took so long that they came 6 s and more after it, so **a crowd behind a dead holder was not timed.**

| `peak`, from cold | Served: all, hot writes | The median machine's hot write: p50, p99, ms | By itself: hot write, rename, publish | Echo, ms | A server's packets a second |
|---|---|---|---|---|---|
| The floor at 72,000 | all | 14, 53 | 13, 19, 19 | 3.3 | 21,000 |
| 36,000 | all, 99.9% | 285, 1,384 | 42, 140, 419 | 8.2 | 50,000 |
| 72,000, which is 150 for each client | 75%, 45% | 6,442, 12,012 | 64, 222, 797 | 12.9 | 53,000 |

## What broke first

**A job's start.** All machines ended within 0.4 s of each other, so they had moved through the files together. We take it that each file's home served all 480 through its one tunnel while the other eleven idled, but we did not trace it, nor why a second reading is not free.

The peak broke as it does [on 42 machines](where-a-hop-goes.md), and a little sooner. A client's one core was a quarter busy. The servers' tunnels were full at fewer packets, presumably because those for one peer no longer share a batch.
