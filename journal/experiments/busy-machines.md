# When the processors are the limit

Spacing syncs, visiting files at a job's start, and three ideas that lost.

On one machine `peak` had a hot write p99 of 2 or 3 ms in a calm second, and 10 to 90 ms in a second with a burst, although the cores
were only 55% busy on average. Bursts filled them. So this round looked for processor time, above all in the first seconds, when no
client has anything cached. **It found 10 to 15%. That is far from holding 45,000 operations a second.**

Most runs had one set and 40 or 150 mounts on a virtual machine of 8 cores, at 7,000 operations a second from cold. Four or six
machines each ran every variant, in a different order. By accident we once ran one build seven times on each. On one of them its p99 ran
from 47 to 102 ms, and its processor time moved by 12%, so no single run below means much.

## Kept: spacing a server's syncs (e628b6d)

Six servers made 10,700 syncs a second for 2,550 records, so they hardly batched at all: the disk was too quick. The clue was that
servers with real-time priority made everything *worse* (a p99 of 279 to 520 ms, against 68 to 172). They used their head start to make still
smaller batches.

| 40 mounts, three machines | µs an operation | Hot write p50, ms | p99 of the worst second in the second and third bursts |
|---|---|---|---|
| As it was | 628-718 | 1.2-1.6 | 15-93 |
| Syncs at least 0.7 ms apart | 619-668 | 1.5-1.6 | 14-40 |
| 1.5 ms apart | 551-616 | 2.1-2.2 | 11-21 |
| That, and one wave for each record | 565-677 | 2.7-3.4 | 18-64 |
| Instead, a server's threads nap 0.4 ms between batches | 674-725 | 2.2-2.5 | 38-132 |

These servers had the ordinary priority. A fourth machine slowed down as the runs went on, and on it every variant lost to the first. The gap now grows with the number of
writers in the last 50 ms, from none at 8 to 1.5 ms at 28, so a lone writer or one hot file never waits. It costs a busy server's
writes up to 0.9 ms at the median, and `rename` about 4%.

## Kept: visits (e628b6d)

A `stat` took 34 µs of processor time when warm and 343 when cold, and a small file's read 61 and 566. Nearly all of the difference is
sending and waking, six times for a lock and four for a read. At a job's start, 600 clients each do that for a thousand files.

| | |
|---|---|
| Ask only four servers for a shared lock | A third less, but then one lost server voids most of every cache. Not built. |
| One server passes the request on, in batches | It needs new rules for a recall that overtakes its grant. We estimated half. Not built. |
| **Look through the combiner three times, and only then take the lock** | No new rule for safety, and most files are never looked at that often. Chosen. |

It applies only in a directory that six readers have just come to, and a listing there no longer locks every file on a guess. The price is that
a second and third `stat` of such a file are round trips too.

| 150 mounts: median of six machines | Hot write p99, ms | Stat p99, ms | µs an operation |
|---|---|---|---|
| Before this round | 205 | 1,086 | 887 |
| Both changes | 157 | 396 | 790 |
| Without visits | 225 | 971 | 832 |
| Without spacing | 190 | 692 | 861 |

The last three rows ran their servers at the ordinary priority, which flatters their stats: with today's priority the second row is 137,
633 and 808. With 40 mounts, and on 32 cores, visits made no difference that we could tell from the noise.

## Kept: one look for each system call (765066f)

A write that opens a hot file was four round trips, because the kernel asks for the attributes twice. The second answer now repeats the
first if `/proc` shows the thread still in the same call. We did not time this alone. **Its first version lost data:** the kernel took the repeat
for news, and cut its page cache to an old size. A review [caught that](../bugs/checks/bugs-found.md) within the hour.

## What lost

**Asking for a directory's two locks together** (3a56eee, which lacks an argument to build there) should have halved their packets. In 18 pairs the
hot p99 did not move, and the stat p99 was worse in 14.

**Servers at the ordinary priority** cut the stat p99 tenfold on 8 cores that were just short of full, and gave `rename` a fifth more. We nearly took
it. But once the cores were full, the hot p99 doubled (398 ms against 208), and on 32 cores there was no gain to see.

**High priority only for the threads that a record passes through** (8bc54bb, cbf2d97) won six pairs of six on 8 cores, 186 ms against 300. On 32 cores
with 600 mounts it served 44 to 59% of 30,000 a second, where one priority for all served 91%, and left eight cores idle. We should have run the full
size before we believed the small one.

## On separate machines

One set of 8-core servers and 300 mounts at 45,000 a second, from cold, one run each. The old code had a hot p99 of 541 ms, and the new 271, 789 and 570
in three runs, so **that cluster could show nothing.** Its host took up to 28% of the time that a server wanted, and the single thread of its network tunnel was 80 to 90%
busy in the first seconds, when a bare round trip between servers took 10 to 15 ms at the median. The changes to renames were not in that build.

## What is left

An operation costs about 0.6 ms on 8 cores and 1.0 to 1.2 on 32; we guess that waking a distant core is dearer. Profiles are flat, with a third
in waking and switching. Fewer messages are the only large saving that we can see: a rename is still eight relays, and a private write twelve packets.
