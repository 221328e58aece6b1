# Why a server grew, and why a mount stayed large

Why a server grew, and why a mount stayed large.

In [the first half-hour run](soak.md) a server was still growing by 3 MiB a minute at the end. We had guessed at the
table's block cache. That was a small part of it.

## What was there

Two servers ran under `heaptrack` for 200 s of `peak` at 5,000 operations a second. Of the 27 MB that one then held:

| MB | What | Why it grew | Now |
|---|---|---|---|
| 16 | the lock table | A client kept every lock until its 64 MiB cache was full, even on the files that a server's own client had just deleted. And each lock had two B-tree nodes with room for eleven. | Deleted inodes are forgotten at once, and unused ones after five minutes. Holders are boxed. |
| 3.5 | blocks of the table | The library never drops those of deleted files. | The cache is 4 MiB, not 64. |
| 0.8 | replicas | Erased inodes stayed until there were 32,768. | They are thinned out as others come. |

That was not enough. Thirteen minutes into the next run, six of the seven servers that we looked at had 16 or 17 MB in use,
but 43 to 56 MB resident. The rest was glibc's: it gave each of twenty threads an arena, and each arena stayed as large
as some burst of frames had once made it. So we restarted five servers of one set in different ways, under the same load.

| Anonymous MiB, after 4 to 5 minutes | |
|---|---|
| glibc as it comes | 45 |
| with a fixed trim threshold of 1 MiB | 63 |
| four arenas | 40 |
| one arena | 32 |
| jemalloc | 29 |

jemalloc did best, but it would be the allocator of every mount too, and one more C build. One arena would make a busy
server's threads queue for it. We took four, and a thread that calls `malloc_trim` every 20 s. The longest call of each
second showed no period of 20 s. We have not measured what either costs at the full peak, or while streaming flat out.

## Half an hour again

`peak` at 3,000 a second on 40 mounts, twice, with no error or wrong answer, and a clean `fsck`. Other work kept the load
average between 6 and 225, and latency followed it. `results/one-machine/soak-again.txt` has every minute.

| Minute | 12 servers, first run (MiB) | with four arenas | and trimming | Its disk, less 1.5 x its files (MiB) | Its hot write p99 (ms) |
|---|---|---|---|---|---|
| 5 | 703 | 478 | 429 | 427 | 25 |
| 10 | 965 | 637 | 590 | 426 | 24 |
| 15 | 1,142 | 666 | 534 | 436 | 7.2 |
| 20 | 1,300 | 706 | 620 | 492 | 7.3 |
| 25 | 1,435 | 727 | 587 | 491 | 6.4 |
| 30 | 1,657 | 748 | 593 | 446 | 3.5 |

With trimming, the servers together averaged 549 MiB in the second ten minutes and 575 in the third. That is **0.2 MiB a
minute for each, where it was 3, and it is not zero.** It is less than they move from one minute to the next, and only a
longer run could tell whether it ends. The largest server goes from about 50 to 75 MiB and back every seven minutes,
probably as it caches a hot log and sheds it. The longest call of any kind took 2.2 s in one run and 3.8 s in the other.

A mount with the usual cache grew by 0.08 MiB a minute at the end. In a profile of one, that was mostly the cached stripes
of files that it was writing. Those with a cache of 8 MiB grew by 0.02.

## A mount after a long listing

No figure for an idle mount had come after many small files. One that had listed 72,000 reached 155 MiB with its 64 MiB
cache, and idled at 149.

- An inode's queue and maps were not counted. With 2 KiB more for each, the mount stops at 93 MiB.
- Going idle kept an eighth of the inodes, and those pinned most pages. Dropping them all left 57 MiB.
- The releases went out in one burst, which raised the peak by 21 MiB. In steps of 50 ms, the mount idles at 28 MiB.

## Servers then moved to mimalloc

Four arenas turned out to [cost a great deal at the peak](peak-again.md), so a server now uses mimalloc, with no trimming thread.
We ran the same half hour again at 5183b4a (`results/one-machine/soak-mimalloc.txt`), with no error and a clean `fsck`. The twelve
servers averaged 735 MiB in the second ten minutes and 774 in the third, which is **0.3 MiB a minute for each**. The hot write p99
of a typical second was 3.2 to 3.7 ms whenever the machine was otherwise quiet, from the fourth minute to the twenty-seventh.

A run of 38 minutes at 55cdce0 (`results/one-machine/soak-busy.txt`) showed no end to it: 793 MiB in the ten minutes to the 28th, and 822 in the last ten,
or 0.24 MiB a minute for each server. The p99 was 3.1 to 3.6 ms in the quiet minutes that we compared, the 14th and 15th and the last two.

## What is left is probably the allocator's

Resident memory cannot tell a leak from a filling cache, so we counted live bytes by where they were allocated. Six servers ran under
`heaptrack`, with mimalloc switched off, for 11 minutes of `peak` at 2,000 a second on 12 mounts. Five of them looked alike:

| Live MiB in one of those, at minute | 1 | 3 | 5 | 7 | 9 | 11 |
|---|---|---|---|---|---|---|
| all | 11.3 | 15.6 | 15.4 | 14.7 | 15.5 | 15.4 |
| locks | 2.7 | 3.3 | 3.6 | 3.7 | 3.7 | 3.7 |
| blocks of the table | 1.0 | 2.6 | 2.9 | 3.0 | 2.9 | 2.8 |

So locks and blocks are full after five minutes, and nothing else that we had suspected, such as receipts or tombstones, was large enough to see.

**The sixth combined the hot log, and cached all that was appended to it:** 3.2 MiB more each minute, up to 31, and then it shed the lot.
That is twice an inode's share of the cache, probably because a stripe keeps alive the two-stripe buffer that it was written in. It was bounded,
but a slower log would have looked like a leak for hours. A combiner now keeps only a log's last MiB. Followers read there, and one
that is further behind costs a fetch.

With mimalloc the same load takes 70 MiB resident, of which about 12 are the program's file. We gave the servers of one set different settings:

| Resident MiB, the mean of minutes | 0 to 2 | 5 to 7 | 9 to 11 |
|---|---|---|---|
| as it comes, two servers | 55, 54 | 69, 65 | 70, 68 |
| collecting 50 times as often | 48 | 62 | 65 |
| `MIMALLOC_PURGE_DELAY=0` | 37 | 46 | 50 |
| both, and retaining no full pages | 34 | 43 | 45 |

Purging at once saves 20 MiB, but did not stop the rise in that time. It also cost `frames` 9% more processor time for each operation, in one
pair of five-second runs on a busy machine. We left the settings alone.

Then we ran that load for 38 minutes at 172d8c4 (`results/one-machine/soak-one-set.txt`): 4,556,125 operations, no error, and a clean `fsck`.
The machine was shared, and the latency follows its load average.

| Minutes | A server (MiB) | A mount (MiB) | Six disks, less 1.5 x the frames and the log (MiB) | Hot write p99 of the median second (ms) | Load average |
|---|---|---|---|---|---|
| 0 to 5 | 54.0 | 36.2 | 232 | 3.8 | 9 |
| 5 to 10 | 62.5 | 42.2 | 237 | 2.9 | 7 |
| 10 to 15 | 67.1 | 43.5 | 247 | 3.4 | 5 |
| 15 to 20 | 68.6 | 44.1 | 241 | 9.9 | 37 |
| 20 to 25 | 71.9 | 44.5 | 258 | 8.4 | 38 |
| 25 to 30 | 71.3 | 44.7 | 270 | 3.0 | 6 |
| 30 to 38 | 74.9 | 44.9 | 276 | 2.9 | 5 |

No server climbs with the log any more. In the trial of settings, the one left out of the table had reached 103 MiB and fallen back in the tenth minute, as a combiner would.
**But the drift is still there:** a line fitted
from minute 10 on rises by 0.33 MiB a minute for each server, and from minute 20 on by 0.24. Since live bytes were level while resident ones rose, we put it down to
pages that mimalloc holds for some twenty threads. That is an inference. The profile lasted only 11 minutes, and a leak of 0.1 MiB a minute could hide in its noise.

The disks also gained about 0.2 MiB a minute each beyond what the files explain, while the load read and wrote 8.6 GB. The tables are a tenth of that.
The rest may be heap blocks that are only partly dead, which nothing compacts. We did not check.

## After the bug fixes

We ran a like load for 49 minutes at 7870b3d (`results/one-machine/soak-after-the-fixes.txt`): 6.0 million operations, and a clean `fsck`. The machine was overloaded throughout, so the figures do not compare with those above.

| Minutes | 1 to 10 | 11 to 20 | 21 to 30 | 31 to 40 | 41 to 50 |
|---|---|---|---|---|---|
| A server's anonymous memory (MiB) | 163 | 261 | 302 | 303 | 305 |
| Six disks, with all their files (MiB) | 1,106 | 1,128 | 1,182 | 1,209 | 1,242 |

A server took four times as much memory as at 172d8c4, and twenty minutes to get there. We did not find out how much of that is the overload's doing. It then rose by under 0.2 MiB a minute, which is within the noise of the samples.
So this run neither shows the drift nor rules it out. The disks' figure includes a log that grows all the time.

## Memory and start-up in detail

As of 01f28ed8.

Memory holds two memtables, about 131,000 replicas, a 64 MiB cache of the index, and up to 256 MiB of large data that waits for the disk.
A server whose disk lags further takes no more entries, and is repaired later. Start-up reads the WAL and a few blocks
of each of the index's files. Tombstones cost neither memory nor start-up time: they have rows of their own, and wait to be
erased in a queue that is part of the index.

The following figures are for one store alone, with 10 million files of 100 bytes, made as fast as it would take them. The process then ended
without a checkpoint, and its files were dropped from the page cache. This was one run on a 32-core virtual machine with ext4,
busy with other work (load averages of 9 to 67). `crates/store/examples/measure.rs` repeats it, with `fill` and `open`.

| Index | Whole folder | Peak memory while filling | Start-up | Peak memory, then reading 50,000 files |
|---|---|---|---|---|
| 897 MiB | 1,933 MiB | 639 MiB | 0.19 s | 49 MiB |

A crash while checkpoints lag costs more, because the WAL may then reach 256 MiB. The slowest start that we saw, in
such a state, took 2.4 s.

That time and all the figures below are from before format 5, which has another encoding and another library for the index.
The next figures are for six real servers, on that machine at load averages of 59 to 124, one run each. Their folders were filled
by `measure.rs` with such files, or through a mount with large ones, and left as after a crash, with a cold page cache.
The time runs until a new mount has listed the root, and includes the 2 s for which a server that starts opens no session.
One server then got an empty disk, and was watched for up to 40 s.

| Stored | One server's folder | Answering after | Largest peak memory | Healing | Peak memory of the healing server |
|---|---|---|---|---|---|
| 100,000 files | 37 MiB | 2.3 s | 42 MiB | 38 s | 47 MiB |
| 1,000,000 files | 194 MiB | 2.5 s | 34 MiB | not waited for | 46 MiB |
| 10,000,000 files | 1,790 MiB | 6.3 s | 505 MiB | not waited for | 39 MiB |
| 256 MiB | 69 MiB | 2.2 s | 22 MiB | 2.2 s | 15 MiB |
| 1 GiB | 267 MiB | 2.2 s | 22 MiB | 4.0 s | 17 MiB |
| 4 GiB | 1,058 MiB | 2.2 s | 27 MiB | 14 s | 25 MiB |

We put the third row's time and memory down to replaying a long WAL, since that fill had outrun its checkpoints. The same
store, opened again later, took 0.12 s and 42 MB. Each kept lock also costs a server some hundreds of bytes; a client gives
one up when it has not used it for five minutes.

**Extrapolated, not measured:** healing takes time in proportion to what is stored. At the rates above, 10 million files
would take an hour, and 50 TB about a week. Its memory should not grow with that.

**Also extrapolated:** 50 TB written 1 MiB at a time is about 190 million runs, an index of about 10 GB in some
600 files, and 190,000 segments. Start-up would list those segments and open those files, which should take a few
seconds, and memory should grow by a few megabytes. Deleting a file takes no more memory however large it is: a checkpoint removes at most
100,000 of its runs, or of a stale directory's names, and carries the rest over to the next.
