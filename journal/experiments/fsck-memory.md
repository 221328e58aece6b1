# The memory and time of `fsck`

One set of six servers and `fsck` shared four cores of a busy machine, so the times are rough. The volumes had
100 empty files in each directory. Memory is the peak resident size. Each figure is one run.

| Program | Files | Memory | Time |
|---|---|---|---|
| The census (1bebff9, release build) | 100,000 | 246 MiB | 3.8 s |
| | 400,000 | 887 MiB | 30 s |
| [The passes](../decisions/mending.md), with a client's usual cache of 64 MiB | 400,000 | 162 MiB | 24 s |
| | 800,000 | 215 MiB | 55 s |
| The passes, with a cache of 8 MiB (chosen) | 100,000 | 59 MiB | 3.3 s |
| | 800,000 | 58 MiB | 66 s |

We expected the first version to be flat. What grew was the client's cache of directories, which a check reads only
once. Time grows faster than the volume in both programs, and we have not looked for the cause.

`fsck --repair` of the sound volume of 400,000 files took 45 s, as it mends and then checks.

**Filling in** that volume's pointers after an upgrade from format 9 took 446 s, or 900 names a second, while the
simulator's tests used the same cores. A check that ran beside the walk took 157 s, and found the volume clean.
