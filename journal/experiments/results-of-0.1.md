# The results of release 0.1 and its fixes

[The manual](../../docs/performance.md) has the latest figures and targets.

What Sixfold does under [its benchmarks](../../docs/performance.md), and which of its targets it misses. Every run here passed
every check, unless it says otherwise. [results/](../../results) has each run and its conditions, and the script that draws the charts.

**Most of these figures are from older code, which was quicker.** The [fixes for faults](cost-of-the-fault-fixes.md) have since cost 16 to 25% of the rate of `manifest`, `log` and `rename`,
and [removing special cases](trimming.md) another 11% of `manifest`. Runs on one machine with more mounts than cores also pinned their nodes to cores, which `dev` no longer does.

**`peak` has since become [a harder load](honest-peak.md).** The last figures under it, of 666068e, are in [journal/experiments/packets.md](packets.md#what-it-gave).

## In brief

**The studio's peak misses its target, and nothing has run on more than 243 machines.** Our model of that peak is 600 mounts that offer 90,000 operations a second to twelve servers. "Hot" writes
go to files that 40 machines share, and should have a p99 of 20 ms.

| Load | Commit | On | Measured |
|---|---|---|---|
| The peak, from cold | 666068e | 42 virtual machines, with 8 cores for each server | [All served](packets.md#what-it-gave), but at a hot write p99 of 116 to 234 ms. The longest small call took 1.4 to 3.2 s |
| The same | 1e8effd | The same, with 4 cores | [74% served](../decisions/homes.md#on-separate-machines), at a hot write p99 of 8.3 s |
| One writer | f163b65 | One virtual machine of 32 cores | 1.0 ms for each durable write |
| 40 writers on one file | f163b65 | The same | 8,500 writes a second, at a p99 of 8.1 ms |
| 40 appenders to one log | f163b65 | The same | 3,600 writes a second, at a p99 of 16 ms |
| Large files | f163b65 | The same | 0.18 GB/s written and 1.5 GB/s read, where the targets are 1 and 3 |

The first two commits are older than many bug fixes, some of which [cost speed](cost-of-the-bug-fixes.md), and the peak has not been run since.

## On separate machines

600 mounts on 30 virtual machines of 6 cores offered 90,000 operations a second to 12 servers of 8, encrypted. Each figure is
one run, after 20 or 25 s of warm-up. The three clusters differed, above all in their networks, so the columns do not compare code. The journal has the worse
runs and the bottlenecks, for [the first](peak.md), [the second](peak-again.md) and [the third](crowding.md#on-separate-machines).

| | Target | First cluster | Second | Third, before the last fixes for stalls | |
|---|---|---|---|---|---|
| A bare round trip under this load: p50, p99 | | 2-5, 5-15 ms | 3-10, 9-29 ms | 4-9, 10-22 ms | |
| Served | 99% | 99.9% | 99.9% | 99.96% | met |
| Hot write p99 | 20 ms | 109 ms | 344 ms; 14 s before two slow machines were replaced | **165 ms** | **missed** |
| the same at 45,000 a second | | 29 ms | 122 ms | | |
| Stat p99 | 5 ms | 4.4 ms | 42 ms | 35 ms; a failed lookup, 28 | **missed** but on the first |
| Rename p99 | | 21 s | 21 s | 0.38 s | |
| Longest small call | 1 s | | | a hot write 0.72 s, a rename 1.2 s | **missed** |
| With servers out: wrong answers or errors | none | none | none, at 45,000 | none | met |
| the same: hot write p99 over the run | twice the healthy | | 147 ms, at 45,000 | 242 ms; 768 in the worst second | met over the run only |
| the same: longest hot write | 1 s | 3.1 s | 1.26 s, at 45,000 | 1.3 s; a rename, 1.6 s | **missed** |
| Healing an empty disk under load | | 830 MB in 56 s | 389 MB in 15 s, at 45,000 | 629 MB and 16,505 inodes in 40 s | |

Times run from a call's intended start, and so include its wait behind its program's earlier calls. Writing a whole frame took up to 13 s. On the third cluster a server used 3 of
its 8 cores, half of them for the network's tunnel, and a client machine 1.6 to 2 of its 6. On the second, 135,000 a second were 90% served, with no error.

The chart is of the third. A server lost power for 7 s, another was cut off for 8, a third paused for 6, and a fourth came back empty. Then a mount that was fighting for two hot files
was killed, and another stopped. Only the healing stands out: there the p99 of a second was two to five times the healthy one, for about 7 s.

![Hot write p99 in each second, through failures](../../results/charts/server-failure.svg)

With a file for each writer, 8 sets served 4.07 times what 2 did. With `peak` they kept up with 33,000 operations a second,
where two volumes of 2 sets kept up with 16,300 and 8,100, so the target of three times is **missed** against the better.

The largest run had 1,095 mounts and 24 servers on **243 machines**; 1,000 could not be had. All mounted at once, and had each written a file, within 2.7 s. With all writing one
file, the longest write took 0.32 s and fairness was over 0.9. A killed or stopped holder kept them waiting 1.85 s at most. `peak` at 13,000 a second had a hot write p99 of 36 ms.
At 90,000 from cold caches, 99.8% was served and no call failed, but hot writes fell behind, to a p99 of 7.4 s. These are [one short run each](scale.md#243-machines).

In [half an hour of load](memory.md)
on one machine, latency did not drift. A server's resident memory, about 70 MiB, still rose by 0.3 MiB a minute, and its disk by 0.2 more than its files explain.
In an 11-minute profile its live heap was level at 16 MiB from the third minute, so we suspect the allocator. At 7870b3d, on an overloaded machine, it rose to 300 MiB in twenty minutes, and was level for the next thirty.

## On one machine

A quiet 32-core virtual machine (AMD EPYC) held 12 servers, all the mounts and the generator. Traffic was on loopback,
and encrypted. The [floor](load-generator.md#floor), which is one round trip and one flush with nothing else, was 0.46 to 0.53 ms for one writer.
For 40 it was 24,000 to 25,700 writes a second, at a p99 of 3.0 to 3.2 ms. Runs were short, 2 to 8 seconds, so they say
little about rare stalls or drift.

### The last round, against its start and the first version

Three runs each, in turn, from cold caches. For the first two columns the host was busy, and less so in each run than in the one before, which favours the second.
The last two had another machine. [The journal](crowding.md) has the steps, and `results/one-machine/crowding-whole.txt` the rest of the figures.

| | 5d641ee | 172d8c4 | First version | 172d8c4 |
|---|---|---|---|---|
| `lone` write, p50 ms | 1.36; 0.91; 0.83 | 0.93; 0.95; 0.94 | 1.40; 0.84; 0.92 | 0.86; 0.80; 0.86 |
| `manifest` writes/s | 10,190; 13,851; 13,998 | 12,609; 12,610; 14,058 | 817; 799; 735 | 13,681; 14,461; 13,277 |
| `log` writes/s | 11,895; 16,530; 15,551 | 16,820; 17,109; 18,061 | 837; 793; 702 | 18,119; 17,988; 16,914 |
| `rename` a second | 2,200; 3,595; 4,460 | 3,449; 5,094; 4,737 | 586; 576; 521 | 5,148; 5,078; 5,630 |
| `frames` MB/s written | 61; 157; 225 | 130; 155; 201 | | |
| `peak`, 43 clients: hot write p99 ms | 63; 16; 8.5 | 21; 6.8; 5.7 | 2,013; 1,980; 3,204 | 7.0; 5.7; 7.4 |
| 200 clients at 30,000 a second | 2,617; 1,393; 1,502 | 654; 294; 512 | | |
| the same: served | 67; 93; 86% | 99.9; 99.8; 100% | | |
| 600 clients at 45,000 a second | 6,812; 5,738; 5,268 | 2,567; 1,200; 1,283 | | |
| the same: served | 33; 38; 45% | 54; 74; 71% | | |

Most of the gain on `peak` came from pinning the nodes to cores, which `sixfold dev` no longer does. It did not carry over to separate machines.

With 600 mounts and 30 s of warm-up, the machine holds 22,000 a second: 99.9% served, at a hot write p99 of 48 ms and 1.08 ms of processor time an operation.
**It breaks before 30,000.** There 92% was served, the hot p99 was 1.9 s, and some programs never caught up with their cold start, which made the stat p99 30 s.

### Targets

Commit 31bd9fe, unless another is named. A range covers two to four runs, and a single figure is one run.

| | Target | Measured | |
|---|---|---|---|
| `lone` write, p50 | 1.5 x floor | 0.72-0.84 ms, 1.5-1.8 x ([six runs](lone-writer.md#what-it-gained-and-cost)) | **missed** |
| the same | half of `per-op` | a quarter (c7fad1d) | met |
| `lone` open, write, close, p50 | 2 x floor | 0.89-1.06 ms, 1.9-2.2 x (the same runs) | **missed** in four |
| `manifest`, 40 writers | a third of the floor's rate | 12,361-13,186 a second, 0.47-0.49 (613b91c) | met |
| `log`, 40 writers | the same | 13,067-14,212 a second, 0.50-0.56 (613b91c) | met |
| both: p99 | 5 x floor | 6.2-8.5 ms, 2.1-2.9 x (613b91c) | met |
| both: slowest writer over the mean | 0.8 | 0.92-0.97 | met |
| both: longest write | 1 s | 50 ms | met |
| beside a greedy client: longest write | 1 s | 54 ms | met |
| `rename` | 5,000 a second | 5,078-5,254 ([with votes](../decisions/renames.md#results), on another machine of the kind) | met in those runs, and in four of the six latest (above) |
| `rename` p99 | 50 ms | 16-17 ms (the same) | met |
| `frames` written | 1 GB/s | 0.17-0.18 GB/s; 0.26 with no readers ([runs and causes](../decisions/bulk-data.md#second-round)) | **missed** |
| `frames` read | 3 GB/s | 2.2-2.3 GB/s; 3.0-3.2 with no writers | **missed** |
| `frames`, one reader | 0.8 GB/s | 0.56-0.64 GB/s; `dd` 0.64-0.80 | **missed** |
| bulk data reaches the disks | once | once from 128 KiB a write, twice below | met in part |
| `dd` with two servers of each set down | | 2.9-3.4 GB/s to eight readers, 0.53-0.56 to one | |
| hot write p99 beside `frames` | 20 ms | 17, 18 and 23 ms; 27-101 ms on a busy host | met in two runs of three |
| `peak` served, all on one machine | 45,000 a second | 22,000 with 600 clients, and 30,000 with 200 (172d8c4) | **missed** |
| `peak` hot write p99 | 20 ms, at 600 clients | 6-21 ms at 43 clients; 48 ms at 600 and 22,000 a second (the same) | **missed** |
| `peak` longest hot write | 1 s | 0.05 s at 43; 0.42 s at 600 and 22,000; 9.5 s at 30,000 | **missed** |
| `peak` stat p99 | 5 ms | 6-19 ms at 43; 39 ms at 600 and 22,000 | **missed** |
| 8 hot files with a server killed | 20,000 writes/s, no call over 1 s | 8,463 a second, no error; 0.49 s at 4,000 | **missed** |
| waiting for a dead holder | 10 s | 2.1 s (`--locking eager`, 2,000 writes/s) | met |

### Small files, job starts and sizes

These came after 0282c93. [Small files](small-files.md), [memory](memory.md) and
[the store](memory.md#memory-and-start-up-in-detail) have the conditions; the last two rows are from a busy machine.

| | Target | Measured | |
|---|---|---|---|
| `tar -x` of real trees, of 763 and 2,100 files | 5 x GlusterFS | 2.4 x and 3.7 x; a like tree has since taken [5 to 21% less](small-files.md#head-starts-for-creates) | **missed** |
| `ls -lR` of them | the same | 106 x, and over 59 x | met |
| `rm -r` of the first | the same | 3.0 x (1.7 ms a file); it was 1.6 x | **missed** |
| 600 mounts read the same 1,000 files at once | all finish | in 52 s cold and 13 s warm, all on this one machine | met |
| a change to one of those files | 1 s | 96-294 ms meanwhile, 8-28 ms afterwards | met |
| an idle mount | 30 MB | 10 MiB fresh; after that job, 21 on average and 37 at most | met, but for the largest |
| the same, after listing 72,000 files | bounded | 93 MiB at most, then 28 | met |
| a server with 10 million files | 2 GB, 10 s | 505 MiB, answering after 6.3 s | met |

### More writers

![Rate and p99 of manifest against the number of writers](../../results/charts/manifest-0.1.svg)

Writes a second, and their p99: the median of three runs, at 613b91c. GlusterFS's runs were on another machine of
the same kind, whose host was busier and whose floor was 22,700 to 23,300.

| `manifest` writers | Sixfold | `eager` | First version | `per-op` | GlusterFS |
|---|---|---|---|---|---|
| 5 | 2,623, 4.9 ms | 718, 17.3 ms | 804, 16.1 ms | 247, 58.7 ms | 78, 151 ms |
| 10 | 4,433, 5.8 ms | 784, 31.3 ms | 768, 32.6 ms | 259, 97.5 ms | 93, 249 ms |
| 20 | 8,392, 5.1 ms | 814, 57.4 ms | 817, 56.0 ms | 252, 186.6 ms | 100, 436 ms |
| 40 | 12,670, 7.4 ms | 842, 107.4 ms | 763, 120.0 ms | 256, 346.0 ms | 108, 814 ms |

![Rate and p99 of log against the number of writers](../../results/charts/log-0.1.svg)

| `log` writers | Sixfold | `eager` | First version | `per-op` | GlusterFS |
|---|---|---|---|---|---|
| 5 | 2,596, 4.6 ms | 722, 18.3 ms | 770, 17.9 ms | 254, 56.0 ms | 77, 160 ms |
| 10 | 4,672, 4.7 ms | 764, 31.4 ms | 777, 30.0 ms | 264, 92.2 ms | 91.5, 256 ms |
| 20 | 8,409, 5.2 ms | 804, 57.9 ms | 804, 56.8 ms | 263, 179.3 ms | 99.5, 459 ms |
| 40 | 13,872, 7.9 ms | 842, 105.3 ms | 769, 116.9 ms | 262, 333.4 ms | 103, 810 ms |

A lock that passes from client to client gives about 800 writes a second however many wait for it, and `--locking eager`
is no faster than the first version. Only forwarding gains from more writers: with 200, an earlier commit did 20,000 to 25,000.
In the same runs, `peak` with 43 clients from cold had a hot write p99 of 10, 15 and 20 ms, and the first version 1.8 to 3.1 s.

GlusterFS has its client caches off, so that it gives current answers, and it pays for that in the quarter of the writes
that open the file first. On a busy Xeon it did about 170 writes a second with `--reopening 0`, against 80 to 130 without.

### All the workloads

An earlier commit, c7fad1d, in turn with the first version: the median and range of three runs. `peak` had 43 clients,
and `smallfiles` is a tree of 200 files. The floor was 23,100 to 30,000. [The journal](baseline.md) has more.

|  | Sixfold | First version | `per-op` | GlusterFS |
|---|---|---|---|---|
| `lone` write, p50 ms | 0.89 (0.84-0.93) | 0.83 (0.82-0.94) | 3.5 (3.1-3.8) | 2.6 (2.5-2.7) |
| `lone` open, write, close, p50 ms | 1.1 (1.1-1.2) | 1.1 (1.1-1.3) | 14.6 (12.8-16.4) | 16.7 (16.2-16.9) |
| `manifest` writes/s | 10,213 (9,840-12,317) | 731 (710-838) | 286 (262-310) | 108 (101-110) |
| `manifest` p99 ms | 9.2 (7.5-9.8) | 123 (109-145) | 319 (279-331) | 814 (810-839) |
| `manifest` fairness | 0.97 (0.96-0.97) | 0.83 (0.82-0.86) | 0.72 (0.66-0.74) | 0.59 (0.55-0.64) |
| `log` writes/s | 11,593 (11,255-12,777) | 734 (720-842) | 268 (254-318) | 103 (98.8-106) |
| `log` p99 ms | 7.9 (7.4-8.1) | 126 (109-155) | 325 (277-348) | 810 (801-860) |
| `log` fairness | 0.98 (0.96-0.98) | 0.85 (0.84-0.89) | 0.75 (0.63-0.76) | 0.58 (0.51-0.66) |
| `rename` renames/s | 2,723 (2,289-2,788) | 541 (516-586) | 362 (327-390) | 65.5 (57-66) |
| `rename` p99 ms | 27 (26.3-33.6) | 189 (177-209) | 219 (206-279) | 650 (629-721) |
| `frames` MB/s written | 146 (144-166) | 163 (106-175) | 94.5 (88.5-113) | 221 (168-258) |
| `frames` MB/s read | 1,471 (1,423-1,599) | 2,081 (1,649-2,090) | 376 (368-397) | 54.4 (20.3-58.7) |
| `peak` % served | 100 (99.9-100) | 95.6 (92.5-97.8) | 31.3 (29.7-31.8) | 3.8 (3.8-5.5) |
| `peak` hot write p99 ms | 29 (12.5-34.3) | 2,433 (1,158-3,053) | 4,664 (4,631-5,000) | 5,738 (5,738-5,771) |
| `peak` stat p99 ms | 17.7 (12.8-198) | 13.1 (12.1-68.2) | 4,060 (3,926-4,362) | 5,536 (5,469-5,536) |
| `smallfiles` unpack, ms | 893 (835-1,011) | 1,082 (1,011-1,258) | 5,436 (5,234-5,637) | 5,335 |
| `smallfiles` list, ms | 52.7 (49.5-55.6) | 66.1 (60-86.5) | not finished | 4,077 |
| `smallfiles` remove, ms | 587 (526-600) | 587 (554-747) | not finished | 1,166 |

GlusterFS writes frames faster than Sixfold does, and the first version read them faster.

Hot files then lost a quarter of their rate for a while: in turn on one machine, c7fad1d did 9,084 to 9,991 `manifest`
writes a second, and 31bd9fe did 7,300 to 7,486. Servers had begun to give client sockets threads of their own, which
they now do only beyond 80 connections. Three rounds in turn with c7fad1d show most or all of it regained:

| Writes or renames a second | b028332 | c7fad1d |
|---|---|---|
| `manifest` | 10,812; 10,931; 9,959 | 10,533; 11,801; 10,007 |
| `log` | 12,380; 11,624; 11,134 | 10,786; 12,883; 11,668 |
| `rename` | 2,625; 2,516; 2,492 | 2,516; 2,642; 2,515 |

The tables below are from the slow commit, and have not been measured again.

### Readers and greedy clients

One run each, given as `manifest`; `log`. The `forward` mode was called `combine` when these ran. Each reader makes 100 calls a second, and over 99% of them were served.

| Beside 40 writers | Locking | Their writes/s | Their longest write, ms | Readers' p99 ms |
|---|---|---|---|---|
| 40 readers | forward | 6,864; 7,432 | 24.2; 15.9 | 18.7; 20.2 |
| 200 readers | forward | 6,530; 6,815 | 50.6; 38.3 | 28.3; 36.7 |
| `--greedy threads` | forward | 5,339; 8,217 | 53.5; 33.8 |  |
| `--greedy stream` | forward | 6,240; 6,511 | 46.4; 31.7 |  |
| `--greedy threads` | eager | 720; 755 | 152; 121 |  |
| `--greedy stream` | eager | 724; 710 | 161; 128 |  |

### What encryption costs

Two runs each, in the order insecure, encrypted, encrypted, insecure.

|  | Encrypted | `--insecure` |
|---|---|---|
| `lone` write, p50 ms | 0.89; 1.1 | 0.90; 0.86 |
| `lone` open, write, close, p50 ms | 1.1; 1.3 | 1.1; 1.1 |
| `manifest` writes/s | 7,597; 7,409 | 8,597; 9,022 |
| `manifest` p99 ms | 11; 11.2 | 10.6; 9.2 |
| `frames` MB/s written | 201; 185 | 138; 185 |
| `frames` MB/s read | 1,795; 1,727 | 1,710; 2,032 |
| `peak`, 120 clients: hot write p50 ms | 12.2; 15.3 | 10.6; 9.9 |
| the same: p99 ms | 222; 245 | 114; 184 |
| the same: longest call, ms | 2,047; 1,653 | 1,644; 1,275 |
| the same: cores busy | 25.7; 25 | 24.2; 24.6 |

It takes 12 to 18% from a hot file's rate, and lengthens the tail of `peak` on a machine that is nearly full. On `lone`
and `frames` the two rounds disagree, so they do not show the cost.

### Failures under load

`log` over 8 files in an open loop, one run each. None gave an error or a wrong answer.

| Offered a second | Locking | Failure | Writes a second | Longest call |
|---|---|---|---|---|
| 20,000 | forward | none | 7,388 | 2.2 s of a 3 s run |
| 20,000 | forward | a server paused for 2.5 s | 8,503 | 3.3 s of 5 |
| 20,000 | forward | a server killed | 8,463 | 3.3 s of 5 |
| 4,000 | forward | none | 3,995 | 54 ms |
| 4,000 | forward | a server paused for 2.5 s | 4,037 | 449 ms |
| 4,000 | forward | a server killed | 3,992 | 487 ms |
| 2,000 | eager | a mount killed while it competes for all 8 locks | 2,014 | 2.1 s |

Five writers a file cannot make 20,000 writes a second, since each waits for its last write. So in the first three
rows the longest call is time spent in the generator's queue, and hides what the failure cost. At 4,000 the cost
shows: one stall of under half a second.
