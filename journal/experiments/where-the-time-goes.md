# Where the peak's time goes

[Later runs](first-gains-at-full-size.md) have the same accounts after the first changes for speed.

## The question

`peak` is now as hard as a real farm. On one machine, 40 mounts at 6,000 operations a second already keep 23 of 32 cores busy, so that machine cannot say what limits 600.
At full size, are the servers computing, on disk or waiting, and are the slowest calls those of a few machines or of all?
The smallest cluster that answers it is the studio's own shape: 12 servers, and 30 machines with 20 mounts each.

## The runs

All 42 machines were virtual, with 8 cores, behind a tunnel in user space whose idle round trip is 2 ms. Traffic was encrypted, and mounts had `--trust-clock`. Each run of `sixfold bench peak --clients 600` lasted 30 s from cold, and each floor 15 s.
They are single runs, in this order. The generator was 6191f347's throughout. [The reports](../../results/cluster/harder-peak) have every kind of call. No call failed, and no answer was wrong.

| Run | Offered a second | Served: all, worst kind | Hot write p50, ms | Its p99 | Cores stolen from a server: mean, worst |
|---|---|---|---|---|---|
| Floor | 90,000 | all | 37 | 667 | 1.5, 3.8 |
| **6191f347** | 90,000 | **51%, 21%** | 11,073 | **23,622** | 1.6, 2.9 |
| Floor | 90,000 | 99.9%, 99.5% | 20 | 2,366 | 1.3, 3.8 |
| b0e84e99 | 90,000 | 43%, 25% | 12,080 | 26,709 | 1.3, 4.0 |
| Floor | 30,000 | all | 9 | 32 | 0.8, 1.8 |
| 6191f347 | 30,000 | 97%, 77% | 111 | 13,153 | 1.4, 3.4 |

**The limit** is `farm-floor`: the same arrivals on the same threads, where each call is one request to one server, and a write is synced on five. Counted by hand, a shared write is two round trips and a sync, or 6.4 ms with the 2.4 ms that a sync took under load.

**The two large p99s measure a backlog, and not a call.** Both builds fall behind from the first second, so a longer run would give a larger figure. Their difference is within the noise. The 5.4 s that was known for b0e84e99 came from another generator and other hosts, and is not comparable.

**The floor at 90,000 is itself overloaded on these hosts.** A thread makes one call at a time, so once a write takes 20 to 40 ms, a burst queues behind it. Twice such a floor is no target worth meeting. Take the floor of a run whose hosts steal under a core, or at least quote its p50.

## When the machines finished

The load is an open loop, so every machine ends at the same moment. What differs is how far behind each is by then.

| Over the 30 client machines, at 6191f347 | Half | 90% | The last |
|---|---|---|---|
| Twenty mounts are up, s | 0.42 | 0.77 | 1.24 |
| At 90,000: a machine's median hot write or append, s | 11.7 | 12.5 | 14.5 |
| Its slowest 1%, s | 24.4 | 25.2 | 27.8 |
| At 30,000: the median, s | 0.41 | 1.7 | 7.6 |
| Its slowest 1%, s | 5.6 | 8.8 | 19.5 |

## What the machines did

These are cores of 8, as the mean over the machines, from second 2 to second 28 of the run at 90,000. They come from `/proc/stat`, each process's ticks and each thread's `schedstat`.

| | A server | A client machine |
|---|---|---|
| Computing: Sixfold, outside the kernel | 1.31 | 1.40 |
| Sixfold's system calls: sockets, the disk, FUSE | 0.73 | 1.37 |
| The generator | | 0.50 |
| Sending: the tunnel's process, with all else that ran | 1.87 | 0.94 |
| Idle while a thread waited for the disk | 0.40 | 0 |
| Stolen by the host | 1.55 | 2.12 |
| Idle | 2.37 | 2.33 |
| Sixfold's threads that were ready, and waited for a core | 1.6 | 4.9 |

Ticks are sampled, so the rows add up to a little more than 8. A server's threads ran for 0.72 cores in `io`, 0.70 in `network`, 0.47 in `disk` and 0.10 in `sync`. The busiest single thread of any server, a `network`, ran 61% of the time.

A mount had 5.4 requests of its kernel under way on average, so nearly every thread of its programs was waiting:

| Waiting in | Requests under way | Requests a second | So each took |
|---|---|---|---|
| `write` | 1.94 | 12.7 | 153 ms |
| `lookup` | 1.66 | 425 | 3.9 ms |
| `rename`, `create`, `unlink` | 1.09 | under 3 of each | over 120 ms |
| `stat` | 0.35 | 478 | 0.7 ms |
| `read`, `open`, `flock` | 0.37 | | |

An operation that was served cost 542 µs on the servers, 1,842 µs in the mounts, 12.6 FUSE requests and 14.7 messages.

## What that shows

1. **The servers saturate at the same place at either rate.** Each took 33,000 to 36,000 messages a second, led 1,200 log entries and accepted 7,400, at 30,000 as at 90,000. So the volume commits about 14,500 entries a second, and the peak asks for over 25,000 changes, of which a change of names takes several entries.
2. **Batching does not rescue it.** An entry carried 1.8 operations at 90,000, and 1.6 at 30,000. A program with one call under way cannot fill a batch, and most entries belong to private files and to names.
3. **Mostly, machines waited for each other.** No server was short of cores or of disk, yet a write took 153 ms where a sync took 2.4. No single thread was full either. But each message passes through several threads and the tunnel, and every one of those waits for a core nearly as long as it runs. We did not trace a single call, so how the 153 ms divide between hand-offs, notices and the servers' mutex is not measured.
4. **The mounts are dearer than the servers,** by three to one. At 90,000 served they would need 5.5 cores of each client machine, which these hosts did not leave them. Twelve FUSE requests for an operation are the reason.
5. **The last machines were last because their hosts starved them.** A machine's median follows its stolen time, with a correlation of 0.93 at 90,000 and 0.73 at 30,000. The same machine was last in all three runs of Sixfold, with 5.6 cores stolen. At 90,000 that tail adds only a tenth, since all are behind. At 30,000 it doubles the p99.

So the order of work is: fewer entries and messages for each change, first for names; fewer hand-offs for each message; fewer FUSE requests for each operation; and only then moving load off slow machines.

## The harder benchmark

`peak` used to spread its published names and drafts over eight directories each, and gave every kind of work a thread of its own. Now all clients change one directory of six names, one of drafts and one of lock files. Four threads on each client mix their kinds of work, and each task of a job takes a turn under `flock` and under a lock file.
We changed these together, and did not time each by itself.

`--round-trip` routes TCP through a tun device in a network namespace. `netem` would have been shorter, but this kernel lacks it. A proxy would have needed the servers' addresses changed, and so would not have served other builds or the floors.

## On one machine

These ran in turn on 32 quiet cores, with 50685dc1's generator for both builds. `peak` had 40 mounts 2 ms apart, for 15 s, with a library of 8,192 files. The others ran for 4 s on loopback. Each cell has the three runs in order.

| | b0e84e99 | 50685dc1, with the fixes for lost data |
|---|---|---|
| `peak`: hot write p99, ms | 860, 671, 717 | 793, 734, 692 |
| Its p50 | 31, 18, 22 | 25, 20, 18 |
| The floor's p99 | 14.5, 13.8, 14.4 | 14.0, 14.3, 13.8 |
| Cores stolen meanwhile | 1.7, 0.2, 0.6 | 0.6, 0.5, 0.1 |
| `lone`: write p50, ms | 1.23, 1.20, 1.15 | 1.07, 0.99, 1.08 |
| `manifest`, a second | 10,239, 10,475, 9,203 | 10,667, 10,803, 10,678 |
| `log` | 5,085, 5,237, 5,106 | 5,034, 5,417, 5,116 |
| `rename` | 2,402, 2,413, 2,251 | 2,227, 2,305, 2,409 |

So the fixes cost nothing that these workloads show. A lone write is a tenth quicker, and we did not find out which change did that. An earlier three runs of 082ba45d, for 20 s with twice the library, gave a p99 of 893 to 1,023 ms.

The benchmark was to show at least the 200 ms that an independent generator finds for b0e84e99, and shows over three times that. It keeps about 23 of the 32 cores busy, so bursts may also run out of processors here.
