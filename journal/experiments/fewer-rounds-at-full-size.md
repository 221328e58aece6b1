# Fewer rounds, at full size

## The question

A name's line now repairs itself, a create with its write takes two rounds for four, opens ask the homes for less, and a busy server lets its work gather. One machine is full with 40 mounts, so it cannot say what these gain at the peak.
How much of the peak do 600 mounts now get from twelve servers, what is the hot write's p99, and what limits it next? That needs the studio's shape: 12 servers, and 30 machines with 20 mounts each.

## The runs

The build was d2c1a2aa, which also had [dozing](../unfinished/dozing.md) and [locked new files ahead](../decisions/hops-of-a-publish.md). Both have been taken out since, and *before* is 069c2224. All 42 machines were virtual, with 8 cores, behind a tunnel in user space. Each run began cold and lasted 12 to 32 s.
They are single runs on the same hosts, and [the reports](fewer-rounds) have every kind. No call failed, and no answer was wrong. The last four columns are a call's mean time by itself, in ms.

| Run | Served: all, worst kind | Hot write p50, ms | Its p99 | Stolen from a server: mean, worst | Hot read | Hot append | Rename | Publish |
|---|---|---|---|---|---|---|---|---|
| Floor, 90,000 | all, 99.5% | 18 | 251 | 1.1, 3.9 | 4 | 29 | 42 | 42 |
| **90,000** | **61%, 34%** | 7,550 | **14,898** | 1.2, 4.5 | 22 | 150 | 294 | 868 |
| **90,000, again** | **63%, 35%** | 6,879 | **15,234** | 1.1, 4.6 | 22 | 185 | 273 | 966 |
| 45,000 | 89%, 60% | 1,963 | 10,335 | 1.3, 4.6 | 22 | 177 | 274 | 610 |
| 45,000, again | 97%, 66% | 1,174 | 5,939 | 0.9, 4.6 | 19 | 141 | 198 | 526 |
| 45,000, before | 86%, 55% | 3,725 | 10,469 | 0.8, 4.6 | 20 | 154 | 191 | 1,531 |
| 15,000 | 99.99%, 86% | 29 | 579 | 1.0, 4.2 | 13 | 100 | 119 | 185 |
| 15,000, with a server of each set stopped for 8 s | all, 99% | 43 | 2,248 | 1.2, 4.7 | 19 | 184 | 199 | 443 |

**A p99 of an overloaded run is about three quarters of its length.** These 15 s are of 20, and [the earlier 30 s](first-gains-at-full-size.md) were of 30. So compare the shares: hot writes went from 22% to 36%, on other hosts.

## Where the time goes

| For each operation that was served, at 45,000 | Before | Now, two runs |
|---|---|---|
| Servers' processor time, µs | 578 | 484, 469 |
| Mounts' processor time, µs | 1,863 | 1,827, 1,789 |
| FUSE requests | 12.1 | 12.3, 12.3 |
| Messages | 22.4 | 19.7, 20.7 |
| Log entries | 0.46 | 0.37, 0.42 |

1. **The publishes no longer collapse.** They take a third of the time, and now fall behind no sooner than other calls.
2. **The volume still levels off near 55,000 a second,** with under half of each machine busy. Every hop is slow: a hot read is one round trip, and takes 20 ms against the floor's 4.
3. **Half of that is the network, under our own packets.** A bare UDP echo beside the load at 45,000 took 9 ms for the median pair of machines, and 5 ms at 15,000. An idle one takes 2. On each server the tunnel's two processes took two thirds of a core each.
   We have not traced the other half. A server's six workers ran a fifth of the time each.
4. **One server had over half of its processor stolen,** and its echo took 70 to 90 ms. Hand-overs moved nearly all its work: it led 870 entries, where its peers led up to 53,000. But its set then needed all the other five for each commit.
5. **A rename's 200 to 290 ms is about twelve such hops,** with its lookups and its wait for the kernel's one lock on renames. Neither its entries nor its rounds have been cut, and renames are most of all entries.
6. **Through two failovers** no hot write took over 0.9 s by itself, but an append took 1.5 s, and a publish 2.5 s. The healthy run had calls of 1.2 s too. The p99 was four times the healthy one, where the aim is twice.

[A later trace](where-a-hop-goes.md) divides the hop. Packets for each operation are the count to cut next: first looks at library files, notices, and the entries of renames. We held the cluster idle for ten minutes, behind a build that waited for a core.
