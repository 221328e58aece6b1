# More sets, and more machines

More sets, and more machines.

**Sixfold has not been run on 1,000 machines.** The largest run, and the latest, had [243](#243-machines).

In the first round, requests for 1,000 and for 240 at once both failed. We got 80, added 120,
and had no time to add more. That made 1,064 mounts on 200 machines.
A later request for 1,000, to try the mended [overload](../decisions/overload.md) at commit c22af42, failed after 20 minutes with no
machine started. That left no time to ask for fewer.

All were virtual, with encryption on, and each figure is one short run. The 48 servers had two cores each, and their packets
went through a tunnel in user space, so they were full at 15,000 to 28,000 packets a second. Machines differed: with the
same idle mounts the median server was 24% busy, and three were 56 to 64% busy. Two of those three were in the last set.

## Growth from 2 sets to 8

The target is that 8 sets serve three times what 2 do. **It is met for private files, and not shown for `peak`.**

With a file for each writer, on an earlier 80 machines, 2, 4 and 8 sets did 12,202, 24,836 and 49,627 writes a second, which
is 4.07 times (`results/cluster/growth.txt`). But that was a closed loop, and nothing crossed between sets.

For `peak` each set brought 80 mounts. Volumes of 2, 4 and 2 sets ran side by side, and then one of 8 on the same machines.
Here are the operations served a second, and the hot write p99. The lines are in `results/cluster/growth-peak.txt`.

| Offered by each mount; warm-up | 2 sets | 2 sets, with the slow servers | 4 sets | 8 sets, with the slow servers |
|---|---|---|---|---|
| 50; 10 s | 8,124; 0.12 s | 8,146; 0.20 s | 16,310; 0.07 s | 33,075; 2.0 s |
| 70; 25 s | 11,318; 0.24 s | 11,228; 1.7 s | 22,712; 0.11 s | 45,583; 14 s |
| 100; 25 s | 16,309; 0.54 s | 16,039; 5.0 s | 33,017; 0.62 s | 62,985; 19 s |
| 150; 8 s | 25,252; 4.4 s | 27,261; 7.4 s | 62,986; 5.5 s | 77,121; 10 s |
| 100; none | 15,859; 1.1 s | 15,523; 1.0 s | 27,721; 1.2 s | 32,819; 4.0 s |
| The most with 99% served | 16,309 | 8,146 | 33,017 | 33,075 |
| There: round trip p50, p99 (ms) | 3.4, 24 | 3.2, 30 | 2.3, 33 | 3.4, 109 |
| There: servers' CPU, median and busiest | 75%, 85% | 72%, 81% | 78%, 90% | 77%, 86% |

Four sets kept up with twice what two did. Eight kept up with only 2.0 times what the better pair did, and 4.1 times what
the pair with the slow servers did. Our reading is that a volume keeps up only as far as its slowest set does, since every
mount uses every set. We did not replace those servers to prove it, and the steps between rates are coarse. The totals
above that point flatter every size: most of `peak` is answered from caches, while writes and renames queue. From cold
caches 8 sets served 2.1 times what 2 did. These runs came before the fix below.

## 1,064 mounts

Seven mounts ran on each of 152 machines, against the 8 sets. The round trip's median was 2.4 to 3.0 ms throughout this
table. Its p99 was 15 ms when idle, and 30 to 230 ms under these loads. The lines are in `results/cluster/thousand-mounts.txt`.

| | At first | With fewer probes |
|---|---|---|
| All mount at once: the last is mounted; has written a file | 2.8 s; 3.4 s | 3.1 s; 3.7 s |
| A change to a file that all have cached, four times | 94 to 257 ms | 79 to 194 ms |
| All append to one file that a live mount holds: longest | 1.2 s | 0.20 s |
| The same, with the holder killed | 4.5 s | 2.1 s |
| The same, with the holder stopped for 11 s | **11.8 s** | 1.9 s |
| `manifest`, all writing: a second; longest; fairness | 940; **3.2 s**; **0.57** | 4,533; 0.91 s; 0.85 |
| `log`, the same | 2,936; 0.85 s; **0.63** | 3,862; 0.72 s; **0.69** |

No read was stale, and every append was there once. Fairness should be 0.8; a writer of `log` made only about 15 writes.

### What broke first: probes

Behind the stopped holder, the others waited beyond the promised 10 s, until just after it woke. That looked like a lease that never
ended. But the set's six servers were 75 to 94% busy the whole time, and in `manifest` each handled some 20 packets for
every write. A call that had waited 100 ms pinged all six servers every 100 ms, to learn whether one had stopped. From a
thousand waiting mounts that is 10,000 pings a second for each server, which kept every call waiting over 100 ms.

Now a relayed call probes only its combiner, and each answer doubles the pause before the next probe. We made both changes
at once, so we do not know the share of each. The price is that a server that stops when a call has already waited a while
is noticed later, at worst at the next regular ping. We did not stop a server at this size. Since these runs, a client
suspects a server quickly only if it hears another, so a probe that stays unanswered is followed by one to a second server.
That has not been measured at this size either.

### Overload ended in errors

This has since been [mended](../decisions/overload.md), and [run again](#243-machines).

| `peak`, with fewer probes | Served | Hot write p50, p99, longest | Round trip p50, p99 | Servers' CPU, median and busiest |
|---|---|---|---|---|
| 8,500 a second, after 20 s | 99.8% | 11 ms, 0.67 s, 4.6 s | 2.4, 62 ms | 48%, 78% |
| 21,000, cold, for 10 s | 47% | 86 ms, 9.9 s, 12 s | 6.3, 216 ms | 81%, 97% |
| 160,000, cold, for 10 s | 13% | 3.4 s, 9.9 s, 11 s | 17, 214 ms | 87%, 97% |
| 21,000, for 35 s | **no score: `EIO`** | | | |

A cold start at 21,000 a second filled all the servers. Seven sets eased a little, but the one with the slow servers stayed at 93 to
99%, and calls ran out of their 20 s. Writes, renames and reads then failed with `EIO` though no server was down, and the
log said "too few servers agree", which misleads. It happened both before and after the fix. Nothing tells a client to slow
down. We suspect that retries feed the overload, for a server that is 250 ms late counts as absent and its calls are sent
elsewhere, but we have not shown it. No wrong answer was seen, and afterwards `fsck` found all 128,316 files clean.

Idle mounts cost something too: each server handled 2,000 packets a second for them.

## 243 machines

At 07d71ca a request for 80 machines failed, one for 30 succeeded, and 220 more took ten minutes to add. Seven of those could hardly reach any server and were left out. Some 35 others could
not reach one server of a set when we began, and we kept them. That left 24 servers of 4 cores, and 1,095 mounts on 219 machines of one core. The servers are half as many as before and twice as large, so the
figures do not compare code alone. The lines are in `results/cluster/243-machines.txt`.

| | |
|---|---|
| All mount, starting within 0.6 s: the longest until mounted; until it has written a file | 0.34 s; 2.1 s |
| A change to a file that all have cached, four times | 67 to 143 ms |
| All append to one file whose holder is alive; killed; stopped: longest | 0.10 s; 1.85 s; 1.60 s |
| `manifest`, all writing: a second; longest; fairness | 8,181; 0.32 s; 0.91 |
| `log`, the same | 9,804; 0.24 s; 0.92 |
| `peak` at 13,000 a second, after 20 s: served; hot write p50, p99, longest | 99.96%; 8.6, 36, 292 ms |
| `peak` at 90,000 from cold, for 25 s | 99.8%; 50 ms, **7.4 s**, 13 s |

No read was stale, every append was there once, and no call failed.

**What broke first** was the hot writes' tail at 90,000. The median stayed at 50 ms, but the p99 of each second climbed to 10 s, so a few programs fell ever further behind. The round trip's median had tripled
to 6 ms, the servers were 69 to 80% busy with 31,000 packets a second each, and the busiest client machine 87%. We did not find out whether those programs shared a server or a machine.

## The generator's own meetings

Its parts all polled one directory, in which they all left notes. We changed that before it could swamp a large run: notes
now go to a directory that only part 0 watches. With 100 parts on one busy machine, a one-second run took 2.4 and 2.5 s in
all, against 3.3 and 3.2 s.
