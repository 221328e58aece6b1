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

So with cores to spare, the median is about a millisecond longer, and one hot file on loopback loses a tenth of its rate.

## A wrong guess

We blamed that on the waves, or else on the single thread. Three more rounds, on another machine of the same kind, cleared the waves, and showed that earlier help does not win it back. They had no run of the old threads.

| | `peak` at 6,000: µs | Its hot write p50, ms | `manifest`: a second | Its µs |
|---|---|---|---|---|
| **The crew, with help after 0.5 ms** | 973, 984, 960 | 8.6, 8.3, 8.1 | 8,872, 8,957, 9,204 | 458, 453, 431 |
| After 0.15 ms | 1,075, 1,058, 1,001 | 8.1, 9.0, 7.7 | 8,344, 8,567, 9,269 | 504, 499, 441 |
| After 0.03 ms | 1,171, 1,180, 1,122 | 9.2, 8.2, 7.7 | 8,454, 8,475, 9,221 | 529, 531, 468 |
| After 0.5 ms, with waves | 977, 946, 917 | 8.7, 8.8, 8.4 | 8,491, 8,831, 8,849 | 484, 459, 441 |

With help at once a server costs what it did before. So at this load the whole saving comes from keeping to one thread.

The cause of the cost is not traced. Our next guess is the sync: while a worker is awake, a finished sync waits for the sweep to reach the replica, and only then does the next one start.
Syncs did fall from 1.4-1.5 an operation to 1.1-1.3. To test that, let a sync's thread take the replica's turn whenever that station is free.

## What is left

An operation still costs three times the 160 µs that was the aim, in runs that were short and cold. No run had separate machines, or a server's full share of the peak, which is 7,500 operations a second against the 3,000 here.

- The home and the replica can each use one core at most. The home still encodes, encrypts and writes its own log entries.
- Each small read from the disk, and each lock on an inode that is not in memory, wakes a thread. A cold lookup still asks all six servers.
- Allocations are as many as before. The profile has no single place to cut them.
- A lone write is no quicker. [A sync on the thread that read the entry](../experiments/lone-writer.md) once saved a tenth, and the watchdog would now make that safe against a hung disk.

One real test failed once beside this change, on an overloaded machine: `a_server_that_cannot_write_stops_and_says_why` could not delete a running server's folder, which was not empty.
We take that for a race in its set-up, with a server that makes a file meanwhile, and have not traced it. Renaming the folder first should cure it.
