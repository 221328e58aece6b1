# A server runs on one thread until it falls behind

Status: current.

A server's machines and groups of sockets are stations, which as few workers sweep as keep up. This replaces the server's threads in [the runtime](runtime.md), and who runs whom in [the loopback](loopback.md).

## The problem

Servers levelled off with no thread full. [Their profile](../experiments/a-servers-profile.md) showed why: the two machines' mutexes were held for 66% and 43% of the time by a server that used 0.65 of a core.
A holder wrote to sockets and lost its core, or a fair unlock handed the mutex to a thread that had none. Other servers' requests were read, decrypted and checked under the replica's mutex.

## The options

| Option | Verdict |
|---|---|
| One loop and no more | At the peak a server needs well over one core, and a replica that blocks on its index would stop the home. Not built |
| A thread for each station, with queues | Every hop is a wake-up unless the server is saturated. Not built |
| An epoll for each station inside a shared one, on which all workers wait | Needs no watchdog, but takes three system calls a turn, and wakes a second worker whenever the first is busy. Not built |
| Several homes in a server | Needs a session and renewals for each. Not built |
| **One epoll, a mark for each station, and workers that join late** | Built, in [crew.rs](../../crates/transport/src/crew.rs) |

Nobody waits for a station: whoever has it finds the mark when it leaves. A thread that finishes a disk job sweeps too, but only if a worker would otherwise have to be woken.

The sign of too much work is a sweep of 0.5 ms, and not a busy thread. A single worker is soon always busy, and can still take much more in larger batches.
A blocked worker cannot report that, so a watchdog looks every 1 ms while the crew is busy, and backs off to 32 ms while it sleeps. That is also how long a blocked replica can hold up the home of a quiet server.

## What it gains

f8d452c4 and this design ran in turn, three times, on 32 quiet cores with one disk. `peak --without-fuse` had 200 clients 2 ms from one set, a library of 4,096 files, and 5 s from cold. Every answer was right.

| At 18,000 operations a second | Servers' µs an operation | Hot write p50, ms | Its p99 |
|---|---|---|---|
| Before | 627, 608, 625 | 141, 52, 63 | 1,896, 960, 868 |
| **The crew** | 489, 502, 496 | 23, 19, 24 | 501, 459, 392 |
| The crew with [waves](../experiments/waves.md) | 485, 477, 487 | 20, 18, 18 | 579, 304, 333 |
| The same, with help after 0.1 ms | 525, 534, 521 | 23, 25, 32 | 497, 625, 453 |

The station for other servers' links came with the crew, and was not timed alone. Calling for help sooner is worse on every count.

## What it costs

These runs had the crew and waves together.

| | Before | After |
|---|---|---|
| `peak` at 6,000: servers' µs | 1,178, 1,169, 1,181 | 976, 936, 935 |
| Its hot write p50, ms | 6.9, 8.5, 7.5 | **9.6, 8.5, 8.4** |
| Its p99 | 29, 361, 121 | 72, 36, 34 |
| `lone`: write p50, ms | 1.11, 1.07, 0.96 | 1.02, 0.98, 0.97 |
| `manifest`: writes a second | 9,998, 10,104, 10,475 | **8,705, 9,516, 8,690** |

So with cores to spare, one thread is about a millisecond slower at the median, and one hot file on loopback loses a tenth of its rate.
