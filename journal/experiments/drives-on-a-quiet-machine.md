# Drives and rebuilds on a quiet machine

[The first figures](../decisions/rebuilds.md) came from an overloaded machine, and we expected a quiet one to meet the aims. **It did for none of them.**

These are from `scripts/time-drives`, with the release build on 32 idle cores, one set and all stores in memory. Each is one run unless it says otherwise. A server that starts waits about 2.4 s, and the times include that.

## Three sizes

| The volume | One server's share | Start after a crash; its peak memory | Start and read every fragment | Start and rebuild; peak memory |
|---|---|---|---|---|
| 1.3 GB in files of 42 MB | 0.34 GB | 2.3 s; 157 MiB | 2.5 s | 3.9 s; 81 MiB |
| 5.4 GB | 1.3 GB | 2.6 s; 160 MiB | 2.6 s | 8.4 s; 79 MiB |
| 21 GB | 5.4 GB | 2.6 s; 153 MiB | 2.5 s | 26.2 s; 107 MiB |
| 9,600 files of 4 KiB | | 2.6 s; 113 MiB | 2.5 s | 3.0 s; 104 MiB |
| 40,000 | | 2.7 s; 209 MiB | 2.5 s | 5.0 s; 201 MiB |
| 160,000 | | 2.7 s; 182 MiB | 2.5 s | 10.6 s, twice; 379 MiB |

Without the wait that is **225 MB/s and 20,000 files a second,** where the aims are 400 and 25,000. Reading from memory ends within the wait, so that column says nothing of a disk. The capped drives below do.

## What binds a large rebuild

For 5.4 GB the server's workers took 25.9 s of processor time in 24 s, its decoding jobs 7.5 s and its syncs 5.9 s. So one thread's worth of receiving binds it: 900 MB/s come in, at 1.2 ns a byte.

| Of the server's samples | |
|---|---|
| Workers: copies in the program | 16% |
| Workers: copies out of the kernel | 7% |
| Workers: decryption | 6% |
| Workers: switching and waking | 9% |
| Workers: the rest, none over 1% | 25% |
| Decoding jobs; syncs | 18%; 17% |

With no copy at all it would reach about 300 MB/s. So the aim needs the five peers' answers read on several threads, as a mount's bulk connections are. Those carry no queries, and we did not build that.
The new order of [a pool's threads](drift.md) changes nothing here: 8.4 to 8.9 s in four runs, against 7.9 to 9.3 s.

## Four drives a server, each capped at 20 MB/s and 50 requests a second

Sixteen streams read 2,013 MB. The caps allow 480 MB/s. Rows with † are from a busy machine, which matters less here.

| | MB/s | MB read from the drives |
|---|---|---|
| As it is | 215 | 3,079 |
| The same † | 175, 187 | 3,177, 3,069 |
| Without the scrub † | 197 | 2,718 |
| And with no hedge for 3 s † | 226 | 2,707 |
| Four streams of 1,342 MB, without the scrub † | 162 | 1,721 |
| And with no hedge for 3 s † | 194 | 1,585 |

That is **45% of the caps, where the aim is 70%.** The drives are 68% busy, but a third of what they read is not wanted by the readers.

**We had blamed the hedge, and it is the smaller part.** Putting it off gains 15 to 20%, and hardly lessens the waste. It would also cost a stream 3 s at a drive that hangs, so it stays. The scrub takes 16 MiB/s whatever the drives can do,
which is a fifth of these. The rest grows with the streams on one mount. Our guess is that a fetch goes to whichever four servers have credit, so all six come to read ahead the same piece. A stream would have to keep to its four.

| | Before † | Now |
|---|---|---|
| Reading every fragment, 503 MB | 35 s, 14 MB/s | 15 s, 34 MB/s, or 42% of the caps; 12 s † without the scrub |
| Rebuilding a drive, 126 MB | 3.3 s | 4.5 s; 3.6 s † |
| Draining one, 131 MB | 62 s for 50 MB, in an earlier trial | 7.3 s †, or 90% of its cap |

- **Verifying** now runs three lanes for each drive, up to 16. It still reads 256 KiB at a time, and 50 such requests are 13 MB/s, so these caps allow it only 52 MB/s. The paced scrub keeps one lane, which is enough for six days up to about 100 MB/s.
- **A drain** waited up to 30 s for the next search of all rows, and for ever while the mover was never idle. Each round then waited up to 30 s for a checkpoint. It now searches at once, and is saved every 2 s.
  To begin at once for drives that are only too full as well made them give away too much, probably since their room shows late.

## The hot write meanwhile

Forty writers made 500 writes a second, for the first 3 s of each part, through the four mounts that the streams used too.

| | p99, ms |
|---|---|
| Idle | 4.3, 4.8 |
| Beside cold reads from capped drives | 9.3 |
| Beside a drive's rebuild | 5.4 |
| Beside a server's start and rebuild, of which the 3 s saw only the beginning | 6.0, 7.4 |
| Beside sixteen readers at 2.1 GB/s | 135 |
| Beside sixteen writers at 0.8 GB/s | 146, 203 |

So the aim of twice the idle figure is **missed by far beside streams that run flat out.** We did not find out how much of that is the shared mounts.

## The checkpoint's hold on the mutex

`measure FOLDER brief 50`, twice each, in processor time.

| | Longest hold, ms | Background jobs, s | Serving, s |
|---|---|---|---|
| Before | 5.8, 7.1 | 4.9, 4.9 | 2.8, 2.8 |
| Without the index's cache of rows (chosen) | 5.9, 4.9 | 4.5, 4.6 | 2.6, 2.7 |
| And a first pass that only touches each state, so that the misses overlap | 5.5, 5.4 | 4.4, 4.6 | 2.6, 2.7 |
| Or a checkpoint every 4,096 inodes, not 16,384 | 2.9, 3.9 | 7.6, 7.1 | 2.5, 2.5 |

Halving the hold costs the jobs 60% more, since fewer brief files then die before they are saved. The peak is short of processor time and not of 3 ms, so the limit stays. With random writes to a million files (`steady`), the cache of rows made no difference: 7.7 s with it, and 7.9 s without.
