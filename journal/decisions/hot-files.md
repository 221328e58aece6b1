# Hot files: reads pass writes, and notices still follow the commit

Status: current.

## The problem

On simulated links so long that nothing else counts, forty mounts used one file. A write took 2.1 round trips, but so did a read. An append took 5.2 at the median.
With an `open` and a `close` around each, one append in ten took over 14: every notice ended the references of those that had closed the file, and each then had to come back.

## The roofline

A write is two round trips and a sync. An append that others follow needs a third, because a kernel's size can only be replaced, and only by one that five servers have.
With one round of notices at a time it also waits half a round. So [exact sizes](exact-sizes.md) cap a log at about 0.6 of the floor's rate, if the mounts cost nothing.

## What was built

1. **A read passes the entries in flight.** The leader keeps the old stripes of each small write until it commits. No read passes an entry whose notice has left. It waits for that round, and for no later entry. [A model](../../testing/model/src/rounds.rs) has the rules.
2. **An `open` of a hot file sends nothing.** A writer's reference lasts through 64 new sizes, and the kernel's check before the `open` takes the leased permissions. A closed file is raised once, at its next `open`.
3. **A notice leaves no timers behind.** It left two that woke the mount later, and a raise that took 2 ms had another thread look at the kernel's size. That look now needs a locked page, or 50 ms.

## Figures

These are three runs of 3 s each, in turn, on 32 cores with 43 mounts 2 ms apart and disks in memory. All used f7943a12 with [these switches](hot-files-trials.patch). Every answer passed its check. The floor made 7,058 to 7,157 writes a second.

| | None of the three | 1 and 3 | All three |
|---|---|---|---|
| `manifest`: writes a second | 4,931; 4,722; 4,870 | | 4,925; 4,819; 4,860 |
| Its reads: p50, ms | 8.3; 8.8; 8.6 | | **3.5; 3.6; 3.5** |
| Their p99 | 29; 32; 29 | | **10; 12; 11** |
| `log`: appends a second | 2,527; 2,278; 2,519 | 2,556; 2,286; 2,577 | 2,579; 2,383; 2,534 |
| Its followers' reads: p50, ms | 223; 396; 179 | 9.1; 14.1; 8.4 | **8.7; 11.5; 9.2** |
| The mounts' µs for an operation | 1,662; 1,919; 1,660 | 1,502; 1,781; 1,442 | 1,470; 1,678; 1,458 |
| `peak` with 40 mounts, 6 s: hot p99, ms | 629; 885; 646 | | 2,022; 675; 1,040 |
| Seconds that the machine waited for its host in that round | 4; 30; 5 | | 63; 2; 19 |

The slowest writer did 0.95 to 0.97 of the mean in all of them.

- **1** is the gain of the reads. The followers used to fall behind their schedule. It costs each small write one list, and keeps up to 32 KiB for it until the commit.
- **3** saves the mounts about a tenth. It was not run without 1, which changes only the home.
- **2** showed nothing here, not even fewer messages. The generator keeps each file open, so nothing lingers. But its other opens should have become free, and probably were not recognized,
  since that build knew only `openat`. [A trace](needless-questions.md) has since confirmed that. In the simulator the 14 round trips fell below 4.4, and on real mounts an `open`, an append and a `close` are one request.
  A writer that falls silent just after its `close` holds one append up, as it did before.
- **`peak` gained nothing, and two of its three runs were worse.** Its p99 followed the host's waits, so these runs cannot show a small loss either.

**No aim is met.** `manifest` has 0.69 of the floor's rate against 0.8, `log` 0.35 against 0.5, and the hot p99 is over 50 times the floor's 12 ms.
In `peak`, reads of the library had the same times as the hot writes with which they share a thread. So those times are the thread's backlog, and not the file's.

## What lost

| Idea | Result |
|---|---|
| The notice leaves beside the commit | 3,202; 3,159; 3,256 appends a second, or 0.45 of the floor, with a p50 of 10.2 ms for 13.7. Turned down: see below |
| Entries that only wait for a notice leave the window of four | 2,267; 2,465; 2,329 a second, and 16 to 60% more time on the servers. We expected a gain of 15% |
| The home tells holders itself, and the relay goes | Not built. The home already uses only its own server, in memory. The other five are needed for a holder that cannot reach that one, and by a mount that leads |
| The mount raises a write-only file's size without another thread | It [hung the mount](../bugs/mount/prefetch-of-a-write-only-file.md) before. A prefetch needs no right to read |

**Beside the commit.** If the home is cut off from its peers just after such a notice, every holder's kernel has a size that the file never gets. `FIONREAD` shows it with no request,
and nothing can correct it until the next leader serves. That makes a right answer wrong for speed.

The trial has only the leader's side. [A model](hot-files-ahead.patch) has the rest, which keeps every other answer right:

- The holder orders such a notice by the committed entry before it, which must be of the same lock term.
- It ignores the notice if it has seen a later commit.
- It reads the inode if no other notice follows soon.

## What we got wrong

- We meant the next leader to repeat the notice as a correction. It cannot know that there was one, and a late notice can arrive after any correction.
- We took the wait for a round to be the log's main loss. An append takes 13.5 ms where its round trips and half a round need about 9, and a round wakes three threads on each of 42 mounts.
