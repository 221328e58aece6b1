# Removing the special cases, and the five that had to stay

Thirteen special cases removed and timed: the eight that went, and the five that had to stay.

Some 25 mechanisms had gathered round the log, each to save a round trip or a wake-up. Several had never been timed alone, and for some the
journal said "no gain could be seen". Each made the code harder to change. So we set a rule: remove it, time the removal, and keep it only if
something that a studio does gets a tenth worse.

We removed thirteen, one commit each, and timed the lot. That was far worse than we expected. Five stayed or came back, and eight are gone.

## What went

| Mechanism | Commit | What its removal costs |
|---|---|---|
| Hints and guesses: renames and lookups that start from remembered names | 005bedb | With waves, gathering and the rest gone too, `rename` lost 3%, which is within the noise |
| Rush and visits: a crowd's first reads go through executors | f98cf3e | Nothing at 32 mounts. A cold job start got 23% *quicker*, probably from this |
| Sights: a `stat` answered from the lookup in the same system call | fefd298 | `manifest` 7% |
| Waves: an executor sends the entries of all its inodes together | 5dcfe62 | With gathering, `manifest` 2% |
| Gathering: a busy server spaces its syncs | 1cce074 | The same 2% |
| The sync on the network thread, while one client is talking | 27155ec | `tar -x` 8%. A lone write lost 4%, 0% and 8% in three pairs, which is within the noise |
| The second allocator. Mounts now use mimalloc too | b6dcb9c | Nothing clear. An idle mount took 26, 26 and 42 MiB, against 28 in each run before |
| `dev` pinning its nodes to cores, when mounts outnumber them | 368c87d | No studio runs `dev`. On one machine, `peak` with 64 mounts has three times the hot p99 |

**The small losses add up.** Without the first six, `manifest` makes 11% fewer writes, and its p99 is 7.8 ms instead of 6.3. No one of them
accounts for a tenth, so none came back. Sights are the largest part, and their first version lost `msync`ed data.

## What stayed

| Mechanism | Without it | |
|---|---|---|
| Speculative intents for unlinks ("clearing") | `rm -r` takes 1.9 times as long | Removed only on a branch |
| Deferred resolves | `tar -x` takes 22% longer, and `rm -r` 21% | Removed only on a branch |
| Stats and lookups that overtake entries in flight | `manifest` loses 20%, and its p99 goes from 8 ms to 12 or 13 | Removed only on a branch |
| Speculative intents for creates ("filling"), and the next inode's early lock | `tar -x` takes 20% longer | Removed, and put back in 82c6730 |

The early lock alone is worth 6%. It came back because we timed filling only together with it.

Two more were switched off under the simulator and not timed, since they exist for faults:

- **Portions,** in which forwarded requests move to the next executor. `a_crowd_that_swamps_one_executor_does_not_swamp_the_next` fails without them.
- **The standby connection.** Seeds 1674 and 3105 stall for over 1.5 s without it. The usual 1,000 seeds all *passed*, although
  [two of them once failed](stalls.md#one-server-out-and-one-connection-dead), so the batch no longer guarded it. Those two seeds are now in the fixed list.

We looked for no simpler mechanism to replace either. Votes, reservations, permission leases, lanes and backpressure were not tried.

## How it was timed

[scripts/time-all](../../scripts/time-all) starts 12 servers and 32 mounts, and runs each workload for 4 s. The machine was a fresh one of 32 cores, on a host with other tenants.
Builds alternated. All were optimised, but without link-time optimisation, so the figures are not comparable with other entries'. All values of each series are given, in the order of their runs.

**All thirteen removed,** against 3fa8c5f:

| | Before | After |
|---|---|---|
| Lone write p50, ms | 0.90, 0.89, 0.97 | 1.05, 1.00, 0.98 |
| `tar -x` of 1,000 files, s | 3.9, 4.1, 4.2 | 6.3, 6.2, 6.0 |
| `rm -r` of them, s | 1.4, 1.6, 1.5 | 3.3, 3.2, 3.0 |
| Job start, cold, s | 4.5, 4.4, 4.6 | 4.0, 3.4, 3.4 |
| `manifest`, a second | 9,818; 10,057; 9,957 | 6,715; 6,941; 7,311 |
| `log` | 10,170; 10,475; 9,871 | 7,443; 7,150; 7,889 |
| `rename` | 3,061; 3,128; 2,626 | 2,361; 2,254; 2,497 |
| `peak` at 10,000 a second: hot p99, ms | 216, 173, 369 | 224, 377, 331 |
| The same: `stat` p99, ms | 449, 413, 810 | 321, 323, 228 |
| `frames`, MB/s written | 171, 192, 182 | 172, 141, 197 |

**One at a time.** Thirteen pairs of builds would have taken two hours. So we made one throwaway build of 3fa8c5f, in which a variable of the environment
switched each mechanism off. *Lean* has the first six of "What went" off, and filling and the early lock too. The last three rows switch one more off.

| Runs of 3 s | Lone p50, ms | `tar -x`, s | `rm -r`, s | `manifest` | `rename` |
|---|---|---|---|---|---|
| Everything on | 0.84, 0.83, 1.17 | 3.9, 3.9, 4.9 | 1.3, 1.4, 1.7 | 9,485; 9,976 | 2,283; 3,041 |
| Lean | 0.93, 0.98, 1.16 | 5.1, 5.1, 5.7 | 1.6, 1.6, 1.7 | 8,630; 9,142 | 1,739; 2,824 |
| Lean, with the sync on the network thread | 0.90, 0.98, 1.07 | 4.6, 5.5, 5.6 | 1.5, 1.6, 1.7 | | |
| Lean, with hints and guesses | | | | 7,471; 8,341 | 2,200; 3,127 |
| No clearing | | 5.9, 4.7, 5.7 | 3.3, 2.7, 3.1 | | |
| No deferring | | 7.2, 6.2, 6.3 | 2.3, 2.0, 2.0 | 10,089; 9,579 | 2,955; 2,866 |
| No overtaking | | 5.8, 5.2, 5.2 | 1.8, 1.5, 1.6 | 6,925; 7,362 | 2,935; 2,830 |

One of the three rounds of `manifest` and `rename` is left out. In it our cores waited 652 s for the host's, and rates fell to as little as a fifth. The first round was disturbed too, by 92 s.
That was too noisy for the smaller effects, so we ran those again, shorter, more often and in random order:

| | `tar -x` of 500 files, s: median and range of 8 | `manifest` | `rename` |
|---|---|---|---|
| Everything on | 2.22 (2.14-2.46) | 9,317; 10,360; 10,247; 10,024 | 2,869; 3,149; 3,280; 3,020 |
| Lean | 2.76 (2.54-3.01) | 7,204; 9,073; 9,260; 8,979 | 2,258; 2,973; 3,073; 3,033 |
| With the early lock | 2.61 (2.41-2.74) | | |
| With that and filling | 2.30 (2.17-2.43) | | |
| With the sync on the network thread | 2.55 (2.38-2.76) | | |
| With sights | | 7,487; 9,801; 9,741; 9,785 | 1,368; 3,017; 3,036; 3,008 |
| With waves and gathering | | 8,654; 9,362; 9,402; 9,093 | 2,722; 2,973; 2,815; 2,948 |

**The allocator and the pinning** were timed together, as 27155ec against 368c87d. Up to 32 mounts, only the allocator differs.

| | Before | After |
|---|---|---|
| Lone write p50, ms | 1.29, 1.19, 1.17 | 1.25, 1.20, 1.29 |
| `manifest`, 32 mounts | 6,874; 7,319; 8,267 | 7,646; 8,171; 7,712 |
| `manifest`, 43 mounts | 7,315; 8,135; 8,464 | 8,532; 9,086; 8,760 |
| `peak`, 64 mounts at 6,000 a second: hot p50 and p99, ms | 3.3 and 34; 3.2 and 32; 3.0 and 25 | 7.3 and 90; 3.6 and 93; 6.3 and 175 |

We chose mimalloc because glibc [makes a server either slow or ever larger](memory.md), and did not time glibc again. mimalloc had once [taken a fresh mount to 30 MiB](peak-again.md).
We measured only a mount that had read a job's files and then idled for a few seconds, and one of those three was over the target of 30 MB.

## What we had wrong

- **"No gain could be seen" did not mean that there was none.** We expected deferred resolves and filling to go for free. Both had been timed on a busy machine, where a fifth is lost in the noise.
- **We took overtaking for a detail of deferring.** It is worth more to a hot file than all that we removed, probably because each `open` stats the file, and would wait for other writers' entries.
- **We removed filling before we had timed it alone,** to get out of the way of a restructuring, and then had to write it again in the new structure.

## What is not known

Everything ran on one machine, with at most 64 mounts. Waves were made for a real network's cost for each packet, and visits showed their gain [at 150 mounts](busy-machines.md) and none at 40.
Neither case was run again. If a farm's job start or the servers' packet rate gets worse, look at those two commits first.

The results with hundreds of mounts on one machine were taken with pinning, and today's `dev` will not repeat them.
