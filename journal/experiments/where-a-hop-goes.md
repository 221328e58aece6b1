# Where a hop's time goes

## The question

On 42 machines, [61% of the peak was served](fewer-rounds-at-full-size.md) while no machine was half busy, and even a failed lookup, which sends nothing, took 9 ms.
Is that time spent in the clients' machines, in the tunnel or in the servers? Does it belong to Sixfold, or to twenty mounts sharing a virtual machine, where the studio has a machine for each?
One machine cannot say, since it is full with 40 mounts. The smallest cluster that shows it is the one that did: 12 servers and 30 clients' machines, and then the same cores as smaller machines.

## The runs

These are single runs of a4ad545f on the same 42 machines of 8 cores, each of 14 s from cold at 90,000 a second. No call failed, and no answer was wrong. The hosts stole 0.3 to 0.9 cores of the median server, and up to 3.1 of the worst.
Beside the load, each machine timed a bare UDP echo from each server, a timer and a pipe between two threads, and read every thread's `schedstat`. The last five columns are a call's mean time by itself. All times are in ms.

| Run | Served: all, hot writes | Echo from a client; a server | Hot read | Hot write | Hot append | Rename | Publish |
|---|---|---|---|---|---|---|---|
| The floor | all | 1.9; 1.8 | 1.5 | 5.2 | 6.6 | 8.1 | 8.1 |
| **As it was** | **83%, 63%** | 6.9; 10.1 | 12.6 | 40 | 85 | 161 | 596 |
| Each mount pinned to one core, with its programs | 88%, 76% | 7.1; 10.4 | 14.1 | 42 | 92 | 137 | 322 |
| Idle cores kept spinning | 75%, 48% | | 19.3 | 59 | 130 | 202 | 653 |
| Without FUSE | 95%, 86% | 5.3; 8.0 | 12.4 | 34 | 71 | 105 | 414 |
| Without frames | 79%, 66% | 8.2; 11.2 | 15.9 | 46 | 108 | 158 | 375 |
| Without the library, which leaves 32,000 a second | 79%, 95% | 6.5; 9.0 | 15.8 | 44 | 113 | 142 | 363 |
| Without renames, publishes, spools and own lock files | 98%, 99% | 5.3; 7.7 | 11.2 | 29 | 79 | | |
| At 45,000 a second, for 20 s | all | 4.6; 6.7 | 10.5 | 27 | 63 | 93 | 305 |

## What it shows

1. **We guessed wrong: it is not the clients' machines.** To wake a thread on another core took 70 µs. Without FUSE the hot calls were hardly faster. A failed lookup does use the network, whenever its directory is new to the mount, and took 3.9 ms without FUSE.
   Pinning cut the FUSE threads' processor time from 1.46 to 0.84 cores a machine. Spinning, which we hoped would spare the wake-ups, did harm.
2. **It is the number of packets at each server.** The tunnel passes the floor's 28,000 a second, in and out together, in 1.8 ms. We gave it 59,000 at half the load, and 65,000 at all of it, where it is full and sends in batches.
   Each crossing of a server's tunnel then waits 2 to 2.5 ms, so a round between two servers is the dearest kind. Bytes do not matter. [With a machine for each mount](six-hundred-machines.md) it is the same.
3. **Four fifths of those packets are the mounts'.** A mount sent 590 a second, where the floor's client sends 122. At half the load it still sent 495.
4. **Server and mount add about 5 ms to a round,** by a hot read's time less the echo's. We did not divide that further.
5. **Four threads of each client decide what is served,** since each makes one call at a time. This is how long each would wait in a second, at the full rate. A thread keeps up only well below 1, and the floor's are near 0.1.

| Thread | Its calls, with their shares | In all | At 45,000 |
|---|---|---|---|
| The hot writer | Hot writes 0.47, publishes 0.49, reads of those 0.23, reads of the library 0.52 | 1.71 | 0.54 |
| The appender | Hot appends 1.00, spools 0.23, own lock files 0.27 | 1.50 | 0.51 |
| The renamer | Renames 1.25, own files 0.31 | 1.56 | 0.46 |
| The searcher | Stats of the library, and failed lookups | 0.94 | 0.35 |

So **a hot write's p99 cannot be less than a publish's own time,** because several hot writes fall due behind each. The order of work that follows is: packets between mounts and servers, the rounds of a publish and a rename, an append's notices, and a first read's two rounds.

## With fewer packets

5eb188b8 holds acknowledgements back, sends references to directories with its pings, and has fewer rounds in a publish. These runs were on other hosts, in this order, and each lasted 14 s at 90,000 a second.

| Run | Served: all, hot writes | Cores stolen from a server: mean, worst | A server's packets a second | Echo from a client | Hot write | Hot append | Rename | Publish |
|---|---|---|---|---|---|---|---|---|
| The floor | 100%, 100% | 1.0, 3.3 | 22,000 | 2.9 | 11 | 14 | 17 | 17 |
| 5eb188b8 | 80%, 60% | 0.9, 2.7 | 46,000 | 7.0 | 45 | 95 | 158 | 530 |
| a4ad545f | 73%, 52% | 0.7, 2.2 | 66,000 | 8.3 | 48 | 123 | 189 | 629 |
| 5eb188b8, again | 68%, 45% | 1.7, 3.9 | 44,000 | 10.9 | 72 | 124 | 253 | 543 |
| 5eb188b8, at 60,000 for 20 s | 98%, 93% | 1.0, 2.4 | 42,000 | 6.8 | 44 | 89 | 154 | 465 |
| 5eb188b8, a third time | 73%, 57% | 1.0, 2.3 | 42,000 | 8.2 | 49 | 121 | 162 | 463 |

**A third fewer packets did not shorten the hop as we had forecast.** We had expected 2 to 3 ms below 35,000 packets, and 44,000 still took 7 to 11. The tunnel stays full, and how much it passes follows what the host steals.
One build served from 68% to 80%, so a single run here cannot show a gain of under a tenth. [Twelve runs of builds with switches](../../results/cluster/hops/switches.txt) on the same machines all fell between 64% and 83%.
