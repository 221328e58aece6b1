# A load generator that checks its answers

Measuring while checking every answer.

Every later version of Sixfold is timed with `sixfold bench`, so its form had to be settled first.
[docs/BENCHMARKS.md](../../docs/BENCHMARKS.md) says what it does; this says why. All figures are from one 32-core virtual
machine on which builds were running, with load averages of 6 to 50. They are rough. `peak` has since [become harder](honest-peak.md).

## Checking without a history

The thorough way to check a file system is to record every call and search the record afterwards. At 90,000 operations
a second for half an hour that is too much to keep, so each check runs as the answer arrives, in bounded memory.

Data checks itself: a row or line is a 12-byte header, and a random stream seeded by that header and by its place.
Staleness needs more. The easy way is to give each row one writer, but then the popular rows are never fought over. So
any writer may take any row, and each row remembers only its newest acknowledged write, with the writes that were under
way when that one began. Anything older and not on that list is stale. This never accuses a correct file system. It
does not catch two reads that disagree about a write which is still unacknowledged; that is left to the fault tests.

To see the checks work on something real, we ran `manifest` and `log` on tmpfs. Each failed within its three seconds,
on a torn row and a torn line, because Linux does not make a read atomic against a write. Hence `--allow-torn-reads`,
which the crate's own tests use. A three-second run of `manifest` on ext4 passed by luck, so a short clean run proves
little.

## A thread for each program

POSIX calls block, so an open loop needs threads. With one for each client, a slow rename would delay that client's
stats, as no real machine would. With a shared pool, one stuck file could take every thread. So each program has its
own: 3,750 for `peak`. Threads only note their samples, and one thread builds the histograms each second.

On tmpfs the full `peak` served all of 90,000 operations a second, with a hot write p99 of 0.12 to 0.13 ms. It took
275 MB and 28 to 30 µs of CPU an operation, tmpfs's own work included: under three cores.

Two things were wrong at first.

- The p99.9 was 81 ms, and the timeline put all of it in the last second. Threads with nothing more due were exiting
  while the others still worked. Now none exits until half a second after the end, and the p99.9 is 0.19 to 0.26 ms.
- The machine's CPU came out at 19 µs an operation, less than the generator's own 28. The busy columns of `/proc/stat`
  are sampled at ticks, and miss short wake-ups. We now subtract idle time from elapsed time instead.

## Who reopens the file

Some programs open, write and close each time. At first every fourth writer did. On GlusterFS that gave a fairness of
0.37, which said only that a path is slow to walk, and nothing about the lock's queue. Now every writer reopens for a
quarter of its writes, so all are alike. GlusterFS then scores 0.66 to 0.81, with only 20 to 30 writes each for chance
to even out, and 0.98 to 1.00 with `--reopening 0`.

## A race with two winners

At first all racers renamed one file to the same new name. One of four runs on GlusterFS reported two winners. But a
correct file system could do that too: if a loser's kernel looks up the old name before the winner's rename and the new
name after it, it finds one inode under both, and POSIX has it return success. Each racer now has its own new name, as
workers who claim jobs do, and there must still be exactly one winner. Three more runs passed.

We do not know that this was the cause. A separate script, with six racers and 100 laps, got one winner every time in
both forms. So that run is evidence neither for nor against GlusterFS.

A later review showed the reasoning above to be wrong. Two winners are not correct, the new check is the weaker one, and
Sixfold itself failed the old one: see [bugs-found.md](../bugs/checks/bugs-found.md). The old form is now a test of the mount. The
benchmark keeps the new form, so that its figures can be compared with those already taken.

## The floor

`bench floor` was checked against an independent C++ program for the same write, in three alternating runs of 3 s.

| | `bench floor` | C++ |
|---|---|---|
| One writer, p50 in ms | 0.38, 0.40, 0.47 | 0.44, 0.47, 0.41 |
| 40 writers, writes a second | 31,100, 25,700, 35,400 | 31,300, 27,600, 28,600 |
| 40 writers, p99 in ms | 2.9, 6.2, 2.4 | 2.6, 3.5, 2.9 |

They agree within the noise. Those runs also showed a fairness of 0.57: the combiner always answered in the same order,
and the last to hear missed the next batch. Answering in a random order made it 0.97 to 0.98, at 28,600 to 32,200 writes
a second. Any combiner may have the same trap.

## Hung calls

With a GlusterFS mount process paused and `--patience 2`, a three-second run gave its verdict after 8 s. The process
could not finish exiting until the mount was resumed, ten seconds later: the kernel was still waiting on that mount for
it. A script that pauses mounts should read the output, and not wait for the exit.
