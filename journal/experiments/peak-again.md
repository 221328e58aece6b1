# The studio's peak, again

Seven more bottlenecks, a guess that lost, and what is left.

[The first round](peak.md) ended at a hot write p99 of 109 ms, against 20, and blamed the tunnels of the virtual network. This
round took work out of the servers. **On the same machines the new code does far better than the old, and still misses.**

Clusters differ too much to compare. The old code, 751a2b2, had 29 ms at 45,000 operations a second on the first round's
machines, and 510 ms on this round's last. So each comparison below is within one cluster, and each figure is one run. To save
machines, the early ones had one set and 300 mounts at 45,000 a second, which loads a server as the full peak does.

## Bottlenecks, in the order met

**1. Permission checks were almost half of all relays.** See [permits.md](../decisions/permits.md).

**2. A convoy at the server's mutex.** On the slower machines a sync took 8 to 16 ms while the disk was busy an eighth of the
time, and a profile showed the mutex held for two-thirds. We had made it fair, so each release handed it to a sleeping thread,
and it stood idle while that woke. Now a thread that finds it taken leaves an *errand*. With that and mimalloc, which came in
the same step, the p99 of each second after the tenth fell from 0.6-5 s to 22-78 ms, and the median sync to 1 ms or less.

**3. Packets between servers.** A combiner now sends its records in *waves*, and a file that moves between hot directories has
its ctime set by a combiner, not under a lock of the mover's. We never timed that last change alone.

| Waves in the time of one record | A server's packets a second | p99 of the last ten seconds, ms |
|---|---|---|
| none | 22,000-44,000 | 17-174 |
| 3 | 26,000-31,000 | 22-61 (of a longer run) |
| 1 | 21,000-28,000 | 31-292 |

We took three, on thin evidence. **A wrong guess:** that the tunnel's cost followed the packets. It used 0.5 to 0.6 of a core at
21,000 and at 44,000 alike.

**4. The combiner shared its server's thread,** which was 70% busy on a slow machine. It now has a thread and connections of its
own (23168e3). The next cluster was so much slower that we cannot say what this gave alone. There, all the changes so far served
100% with a hot p50 of 39 ms, where the old code served 92% with a p50 of 3 s.

**5. Readers turned each other away.** A server took two shared requests in one batch for a fight, so at a cold start half of
all requests were sent round by a combiner. On one overloaded machine, mending that took the share served from 38% to 83%.

**6. Overload fed itself,** in three ways. A mount that was starved of processor time took its servers for silent, and moved its
calls to other combiners, which then fought. It now needs to have heard somebody else meanwhile. Permits were asked for on a
directory that only seemed hot, and each took the lock from 600 readers, until calls failed. And waiting mounts
[pinged too much](scale.md). After the first two, that machine served 91% with no error.

**7. Four malloc arenas,** which had [cured a server's growth](memory.md), spent 16% of a busy server and made its threads queue.
From cold at 90,000 a second, the hot p50 was 121 ms with them (and no raised priority, which made no clear difference) and 40
with mimalloc. On one machine, also against four arenas, mimalloc gave `manifest` 6 to 16%. But it took a fresh mount from 12 MiB
to 30, so only servers use it.

## What lost: foreseeing locks

A cold client takes a lock on six servers for each of a thousand files. We had it take a small directory's all at once, if they
were free (23168e3; removed in c726f48). From cold, the hot write p99 was 2,064 ms with it and 1,376 without on one cluster, and
1,745 against 822 on another: the same work came sooner, in front of the hot writes. On one machine it served 59, 55 and 65% of
an overload, against 48, 52 and 61%. Bottleneck 5 had handicapped it, so we tried again afterwards: 92% against 91%.

## Results

12 servers of 8 cores, and 600 mounts on 30 machines of 6, encrypted. Under load, a bare round trip between servers took 3 to
10 ms at the median and **9 to 29 ms at the p99**. A hot write is two round trips, or four if it opens its file.
"After" is just short of 5183b4a; until the machines were replaced, the mounts had mimalloc too. The reports are in `results/cluster/studio-again`.

| A second | Code | Warm-up + run, s | Served | Hot write p50, p99, longest (ms) | Stat p99 |
|---|---|---|---|---|---|
| 45,000 | before | 15 + 15 | 99.6% | 41; 510; 1,695 | 20 |
| 45,000 | after | 15 + 15 | 99.9% | 20; 122; 493 | 15 |
| 90,000 | after, but with glibc | 0 + 60 | 99.6% | 89; 2,584; 5,302 | 1,695 |
| 90,000 | after | 25 + 60 | 99.2% | 42; 14,227; 25,367 | 30 |
| 90,000 | after, with the two slowest servers' machines replaced | 25 + 60 | 99.9% | **24; 344; 5,469** | 42 |
| 90,000 | before, on those | 25 + 15 | 87.1% | 100; 24,696; 28,186 | 25 |
| 135,000 | after, on those | 20 + 12 | 90.1% | 268; 11,274; 15,502 | 24 |

The client machines used 0.73 ms an operation at 90,000. Some renamers still fall behind there (p50 96 ms, p99 21 s).

**It breaks between 90,000 and 135,000,** where hot writes and renames queue in their programs. No call failed.

**Faults, at 45,000 a second.** A server lost power for 8 s, another was paused for 6, a third was cut off for 6, and a fourth
came back empty. No call failed and every answer was right. The hot write p99 of the whole run was 147 ms, and of its worst
second 451. The longest took 1.26 s with its time in the queue. The empty disk healed in 15 s: 15,770 inodes and 389 MB.

## What is left

- **The network.** On these machines one round trip's p99 is about the whole target.
- **A slow machine keeps its hot files.** The 14 s row looks like that: every client machine had the same backlog, and it went
  when two machines were replaced. A combiner that falls behind should hand files on. Not built.
- **A cold start** takes 5 to 15 s to clear on separate machines. With 600 mounts on one, it takes half a minute or more.
- **One machine does not hold 45,000.** An operation costs 1.2 to 1.4 ms there, spread thinly: a fifth on waking threads, a tenth
  in `malloc`, and no other single thing over 4%.
