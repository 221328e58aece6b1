# Why a server grew, and why a mount stayed large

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
