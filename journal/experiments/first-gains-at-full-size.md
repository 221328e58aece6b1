# The first gains, at full size

## The question

The mount, the servers and the changes of names have each been made cheaper, as far as counts on one busy machine show. That machine cannot carry 600 mounts, so it cannot say how much of the peak is now served, nor what limits it next.
Nor has the new code met a fault under such a load. The smallest cluster that answers both is the studio's shape again: 12 servers, and 30 machines with 20 mounts each.

## The runs

f4321640 has every change of [the unfinished patches](../unfinished/README.md) but the snapshots. 71c2af3a has no change for speed. **Of f4321640's changes only [the crew](../decisions/crew.md) has landed,** and that alone was not run here.
All 42 machines were virtual, with 8 cores, 2 ms apart behind a tunnel in user space. `scripts/farm-node` ran each load from cold, with f4321640's generator. These are single runs, in this order, and [the reports](first-gains) have every kind of call.

| Run | Offered a second | Served: all, worst kind | Hot write p50, ms | Its p99 | Cores stolen from a server: mean, worst |
|---|---|---|---|---|---|
| Floor, 15 s | 90,000 | 99.9%, 99.0% | 35 | 1,116 | 1.7, 4.2 |
| f4321640 with faults, 60 s | 30,000 | 76%, 24% | 26,038 | 64,425 | 1.8, 4.5 |
| **f4321640,** 30 s | 90,000 | **59%, 20%** | 13,153 | **29,931** | 1.6, 4.0 |
| **71c2af3a,** 30 s | 90,000 | **52%, 16%** | 13,355 | **26,844** | 1.9, 4.3 |

No call failed, and no answer was wrong. In the run with faults, each set had one server killed for 4 s and, 20 s apart from that, another stopped for 5 s.
An earlier run of f4321640 at 90,000 lost its report, because our script stopped the servers while the generator was still removing its files. Its first machine's latencies grew just as fast.

## Where the time goes

| For each operation that was served | 71c2af3a | f4321640 |
|---|---|---|
| Servers' processor time, µs | 489 | 406 |
| Mounts' processor time, µs | 1,651 | 1,382 |
| FUSE requests | 12.3 | 12.5 |
| Messages | 15.8 | 15.9 |
| Log entries | 0.29 | 0.28 |
| Syncs | 0.12 | 0.09 |

1. **The number has not moved.** Both builds fall behind from the first second, so each p99 is about the length of the run. The processors' work is a sixth less, but no count of requests, messages or entries has changed, and those are what saturate the servers.
2. **Errands may have made changes of names worse.** At 30,000 a second only 24% of the publishes and 37% of the renames were served, where 6191f347 once served at least 77% of every kind. That run had no faults and other hosts, so this is not proof.
   But the lag grew from the first second, before any fault. The mounts logged 1,655 errands that failed after seconds at their home, and 6,236 such waits for an intent.
3. **A hot write waits behind its program's publish.** They share a thread. In that run hot appends, whose thread renames nothing, were served to 98%, and hot writes to 29%. So the main job's number is now decided by replaces of popular names.
4. **Two homes ran every errand that retried or queued,** servers 0 and 3. Groups were handed over 99 times, and the busiest server still led 14 times the entries of the idlest.
5. **These hosts cannot show twice the floor.** The floor's own p99 was 1.1 s. Until it is near 0.1 s, compare the share served at a lower rate.

Next, trace one publish at 30,000 a second, with and without errands. Clients without FUSE can do that on one machine.
