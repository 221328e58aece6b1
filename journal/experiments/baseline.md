# The baseline

The first version beside `per-op`, the floor and GlusterFS.

Commit 4f92892, tagged `baseline`, is the first version that did the whole job. It has eager locks that pass from
client to client, and no combining, no loans to the kernel's caches and no encryption. Later versions are timed
against it with the same generator.

Here it is beside commit c7fad1d, which has all three, and beside that commit's `--locking per-op`. They ran in turn,
three times each, on a quiet 32-core virtual machine (AMD EPYC) that held 12 servers, 43 mounts and the generator.
Each cell gives all three runs in the order in which they were taken. Runs lasted 3 to 5 seconds, and every answer
passed its check. The raw figures and conditions are in [results/](../../results).

|  | Baseline | `per-op` | c7fad1d | GlusterFS |
|---|---|---|---|---|
| `lone` write, p50 ms | 0.94; 0.82; 0.83 | 3.8; 3.5; 3.1 | 0.93; 0.84; 0.89 | 2.5; 2.6; 2.7 |
| `lone` open, write, close, p50 ms | 1.3; 1.1; 1.1 | 16.4; 14.6; 12.8 | 1.2; 1.1; 1.1 | 16.2; 16.7; 16.9 |
| `manifest` writes/s | 731; 710; 838 | 262; 286; 310 | 9,840; 10,213; 12,317 | 110; 108; 101 |
| `manifest` p99 ms | 123; 145; 109 | 331; 319; 279 | 9.8; 9.2; 7.5 | 839; 810; 814 |
| `manifest` fairness | 0.86; 0.83; 0.82 | 0.72; 0.66; 0.74 | 0.97; 0.97; 0.96 | 0.64; 0.55; 0.59 |
| `log` writes/s | 734; 720; 842 | 254; 268; 318 | 11,255; 11,593; 12,777 | 103; 98.8; 106 |
| `log` p99 ms | 126; 155; 109 | 348; 325; 277 | 8.1; 7.9; 7.4 | 801; 860; 810 |
| `log` fairness | 0.84; 0.85; 0.89 | 0.63; 0.75; 0.76 | 0.98; 0.96; 0.98 | 0.58; 0.51; 0.66 |
| `rename` renames/s | 516; 541; 586 | 327; 362; 390 | 2,289; 2,723; 2,788 | 65.5; 57; 66 |
| `rename` p99 ms | 209; 189; 177 | 279; 219; 206 | 33.6; 27; 26.3 | 650; 721; 629 |
| `frames` MB/s written | 106; 163; 175 | 113; 94.5; 88.5 | 146; 144; 166 | 221; 168; 258 |
| `frames` MB/s read | 1,649; 2,081; 2,090 | 397; 376; 368 | 1,423; 1,471; 1,599 | 58.7; 20.3; 54.4 |
| `peak` % served | 92.5; 95.6; 97.8 | 29.7; 31.3; 31.8 | 100; 100; 99.9 | 3.8; 3.8; 5.5 |
| `peak` hot write p99 ms | 3,053; 2,433; 1,158 | 4,664; 4,631; 5,000 | 29; 12.5; 34.3 | 5,738; 5,771; 5,738 |
| `peak` stat p99 ms | 13.1; 12.1; 68.2 | 4,060; 3,926; 4,362 | 17.7; 12.8; 198 | 5,536; 5,536; 5,469 |
| `smallfiles` unpack, ms | 1,258; 1,082; 1,011 | 5,637; 5,436; 5,234 | 1,011; 835; 893 | 5,335 |
| `smallfiles` list, ms | 86.5; 66.1; 60 | -; -; - | 52.7; 49.5; 55.6 | 4,077 |
| `smallfiles` remove, ms | 747; 587; 554 | -; -; - | 587; 600; 526 | 1,166 |

The floor was taken before each of the six turns. With one writer its p50 was 0.47 to 0.56 ms. With 40 it did 23,106 to
30,021 writes a second, at a p99 of 2.5 to 3.4 ms. The first round was the slowest for the floor and for nearly
everything else, so part of each spread is the machine's.

GlusterFS 10.3 ran ten minutes later, on a machine of the same kind whose host was busier. The floor there was 0.56 to
0.62 ms, and 22,682 to 23,273 writes a second, so its figures may be about a fifth worse than a fair comparison would
give. Its `smallfiles` ran once.

## What it showed

- **Keeping the lock is all that a lone client needs.** The baseline writes in a quarter of the time of `per-op`, and
  opens, writes and closes in a thirteenth. Nothing since has moved that: 0.83 ms then, and 0.89 with encryption.
- **Passing the lock round is not enough for forty.** The baseline does 731 writes a second on one file. That is 2.6
  times `per-op`, but under 3% of the floor. Combining multiplies it by 14.
- **The baseline cannot hold `peak`, even at 43 clients.** Its two hot files are offered about 1,030 writes a second, and
  it served 651 to 928. The queue grows, so its p99 is only a lower bound.
- **Not everything got better.** Frames were read more slowly at c7fad1d in all three rounds, by 14 to 29%, and stats
  during `peak` were no faster.
- **600 clients do not fit on one machine.** Offered about 90,000 operations a second for 8 seconds, the baseline served
  12%, with 65 hot writes a second. Commit 61c3b7b served 16%, with 4,102. Each ran once, and neither gave an error or
  a wrong answer.
