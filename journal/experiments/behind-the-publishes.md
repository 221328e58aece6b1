# What lies behind the publishes

## The question

At full size [the replaces of popular names collapse](first-gains-at-full-size.md), and hold every other rename of their mounts up. That hides whatever limits the peak next.
With the publishes left out, at what rate do twelve servers on separate machines fall behind, and which thread is then full? One machine cannot carry that load beside its servers.
Clients without FUSE need the fewest machines: 12 servers and 10 machines with 60 clients each.

## The runs

The build was 84b1574f, optimized but with its assertions, and its generator had the publishes turned into reads. The servers had 8 cores, and 15 machines with 4 or 8 ran the clients. All were virtual, behind a tunnel in user space.
These are single runs from cold, and [the reports](behind-the-publishes) have every kind. Each time is a call's mean by itself, in ms, without its wait for its thread.

| | The floor, 90,000 a second | 20,000 | 60,000, no publishes |
|---|---|---|---|
| Served: all, worst kind | all | 99.99%, 87% | 96%, 54% |
| Hot write's p99 | 83 | 438 | 3,490 |
| Hot write | 12 | 25 | 42 |
| Hot append | 15 | 55 | 153 |
| A write to a file of one's own | 14 | 39 | 41 |
| A `stat` in the library | 2 | 12 | 13 |
| Rename | 19 | 91 | 120 |
| Create and write | 14 | 114 | 156 |
| Publish | 19 | 276 | |
| Cores stolen from a server: mean, worst | 1.2, 3.3 | 1.6, 4.0 | 1.2, 3.0 |

## What it shows

1. **Calls are slow long before any thread is full.** At 20,000 a second a server used 1.3 of its 8 cores, and a rename still took five times the floor's time.
2. **Count rounds that need five servers.** A plain round trip took about 5 ms, and such a round 15 to 20, since it waits for the second slowest of six starved machines. A create with its first write had four in series.
3. **The appends' thread falls behind next.** An append waits for its commit, and then for the slowest of forty holders. Its thread also creates files and lock files, and must average about 12 ms a call to outlast a burst.
4. **We guessed that the server's one mutex was full,** since six workers each ran a fifth of the time. A profile on one machine showed no full mutex, and a flat cost of cache misses.
5. The tunnel took 1.1 cores on each server, or a third of all that was busy there. So a packet costs more here than its bytes suggest.

A fourth run was lost, because our script started it on some machines while others were still ending the third.
