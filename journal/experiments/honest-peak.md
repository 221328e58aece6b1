# Making `peak` honest

Why `peak` was too kind, and how it became cold, complete and counted.

Our own `peak` flattered us. Generators that others wrote from the same description of the studio got far worse figures, and a
design tuned on ours would have been tuned for the wrong farm. [The account of `peak`](load-generator.md#peak) says what the load now is.
The timings here come from a machine of 32 cores with load averages of 100 to 260, so they show that things work, and no more.

## What was too kind

| | Before | Now |
|---|---|---|
| Caches | The measured mounts and servers had just made the files | Every process restarts after set-up, and the servers' files leave the page cache |
| Library | 1,024 files, 6 MB | 65,536 files, 400 MB |
| Replace by rename | Each client replaced only its own status file | Also 64 names that the whole farm replaces and reads |
| Races | Within one machine, which across 30 machines left one or two racers | Also all the tasks of a job, on whatever machines, for one name |
| Names | None was ever removed, but by a replace or with an old frame | Spool files, and whole jobs, come and go |
| Shared files | No file that all clients had read ever changed | A release every five seconds |
| Data | About 150 MB/s, by arithmetic | 320 MB/s, measured on tmpfs |
| Served | One share for everything, in which renames weighed 6% | A share for each kind, and 99% of each or the run does not count |

The library's size comes from drawing Zipf keys. This is the share of a client's looks that are its first at that file, and so miss in a cache of any size:

| Looks by one client | 110 (10 s at 10,000/s) | 1,000 (10 s at 90,000/s) | 6,000 | 30,000 |
|---|---|---|---|---|
| 1,024 files | 59% | 33% | 14% | 3% |
| 65,536 files | 78% | 60% | 44% | 32% |

Making the larger one took 29 s through 32 mounts, and 220 s of processor time. A still larger one would cost more set-up than the run is long. The limit of this choice is on
the servers. Twelve of them can hold 400 MB between them, so in a long run they stop missing, although the mounts do not. `--library` raises the size.

## Cold needs a restart

We considered making the files through spare mounts. That leaves the measured mounts cold, but the servers would still have every inode in memory, and the spare
mounts would hold every lock. So set-up and load are separate stages, with a restart between them. A program can no longer remember what it created, and works out its
files' first contents from the run's name instead.

The parts of a run used to meet through files on the volume. That polled the mounts that had to stay cold, started the parts up to 50 ms apart, and could not serve the
floor, which has no volume. They now meet over TCP, which also lets a server's machine join to report its processor time.

## What "served" means

An operation used to be served only if it ended before time was up. Under a rule for each kind that fails a healthy system: a run has about 30 frame writes, and one of them under
way at the end is 3%. Counting operations that had merely started would pass a call that hangs. So an operation gets one more second, which is the longest that
Sixfold means to keep any call waiting. The price is that an overload of up to a tenth can drain in that second. It still shows as a p99 of nearly a second.

## Races without a referee

The race in `rename` has a referee in memory, so it cannot span machines. A job's race needs none. Every task renames its own file to `leader` without replacing, and at its end
reads `leader`. A second winner would have overwritten the first, and a winner who was told that it had lost would find its own file.

## Counting costs

Processor time is read from each process's CPU clock. That is the scheduler's count which `schedstat` shows, but `schedstat` is kept for each thread, and loses the
threads that have ended: one mount showed 1.58 s there, and 1.64 s on its clock. The other counts come from the metrics page, so an older build can be measured
without a patch. A count that any node lacks is reported as missing, because a partial sum would look like a saving.

## The floor

`farm-floor` takes the schedules of `peak` and replaces each program, so both have the same arrivals and the same queueing in a program. A connection from every client to every server
would have needed a thread to sort the answers, and one more wake-up for each call. A machine's callers share a pool instead, and each call has a connection to itself.

We compared it with an independent program in C++, in turn, at 160 clients and 24,000 operations a second. The noise was larger than any difference, and the check should be repeated on a quiet machine.

| Hot write, ms | p50 | p99 |
|---|---|---|
| `farm-floor` | 4.7, 3.8, 1.9 | 25, 57, 12 |
| C++ | 2.0, 9.9, 2.4 | 11, 35, 10 |

The first run on 42 machines hung. The floor's servers call each other before they accept any call, and 30 machines had by then filled their backlogs of 128.

## First results

On tmpfs the generator served every kind in full at 89,800 operations a second, for 38 µs of processor time each.

With 600 mounts at 10,000 a second for five seconds, 79eb0a9 with a counter of messages added served 65% of the load, and 43% of the library's stats. Its hot write p99 was 1,141 ms, beside a floor of 3.6.
The mean operation took 12 FUSE requests, 61 messages and 4 ms of processor time. No answer was wrong.
