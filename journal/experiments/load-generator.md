# A load generator that checks its answers

Measuring while checking every answer.

Every later version of Sixfold is timed with `sixfold bench`, so its form had to be settled first.
[docs/performance.md](../../docs/performance.md) says what it does; this says why. All figures are from one 32-core virtual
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

## The workloads in detail

As of 01f28ed8.

All data is random and new in each run; `--seed` fixes only the keys, sizes and arrival times. Keys follow a Zipf law.
Within a range of sizes, every doubling is equally likely. Small writes use `O_DSYNC` and frames end with `fdatasync`,
so that other file systems are asked for the durability that Sixfold always gives.

| Workload | Clients | Its headline figure |
|---|---|---|
| `lone` | 1 | overwrites on an open file |
| `manifest`, `log` | 40 `--writers`, 3 `--readers` | writes to the hot file |
| `rename` | 40 `--clients`, or one for each given mount | renames that succeeded |
| `publish` | 40 `--writers`, 3 `--readers` | files published |
| `frames` | 8 `--writers`, 8 `--readers` | frames written |
| `peak` | 600 `--clients`, or one for each given mount | writes to all hot files |
| `paths` | 1 | stats of a file six names deep |
| `smallfiles` | 1 `--clients` | trees unpacked |
| `floor` | 40 `--writers`, no mounts | durable 4 KiB writes |
| `farm-floor` | 600 `--clients`, no mounts | as in `peak` |

`--only KIND,KIND` leaves out all other kinds of operation, by their names in the report.

### lone

Eight files stay open for overwrites (100 to 4,096 bytes), appends (60 to 400) and reads. Eight others are opened for
each use: to overwrite a part, to truncate and rewrite, or to read. Any of them may be statted. Each of these is
reported separately.

*Checked:* every read and size, against a copy in memory, and every file at the end.

### manifest

Writers overwrite any of 512 rows of 100 to 400 bytes, as fast as they can. Each reader makes 100 calls a second: three
in four read up to 32 rows, and the fourth is a stat.

*Checked:* a row must be exactly one write, made for that row. It must not be stale: a write may not be seen once
another has been acknowledged that began after it ended. The size never changes. Every row is checked at the end.

### log

Writers append numbered records of 60 to 400 bytes with `O_APPEND`. Each reader makes 100 calls a second: half read to
the end of the file, and half stat it.

*Checked:* every line is whole, and each writer's lines are in order, with none missing or repeated. A read holds every
line that was acknowledged before it began. No size is below one that was acknowledged or seen before. At the end the
file holds exactly the acknowledged lines.

### Options for manifest and log

| | |
|---|---|
| `--files N` | Spreads the writers and readers over N hot files. |
| `--rate N` | An open loop at N writes a second over all writers. |
| `--reopening PERCENT` | The share of each writer's writes that open, write and close the file (25). The rest use a descriptor that stays open. |
| `--greedy threads` | One more client, whose 64 threads write as fast as they can. |
| `--greedy stream` | One more client, which makes writes of 250,000 bytes as fast as it can. |

The greedy client's writes are checked like the others, but reported apart from the headline and the fairness figure.

### rename

Clients move files between 32 directories, of which the busiest takes about a fifth of the traffic. Of their operations:

| Share | Name | |
|---|---|---|
| 80% | `rename` | moves one of the client's four files to another directory |
| 5%, 5% | `create`, `replace` | writes a draft, and later renames it over the client's status file in another directory |
| 4% | `race-won`, `race-lost` | tries to claim one file that all the clients want, by moving it to a name of its own |
| 1% | `move-directory` | moves a directory with a file in it |
| 5% | `look` | stats someone's status file, or looks at the client's last move through another mount |

*Checked:* each race has exactly one winner, and every other rename succeeds. A status file is never missing or stale.
After a move the old name is gone and the new one is there. At the end each name is listed exactly once, in the right
directory, and its file has the right contents.

### publish

Each writer creates a file of 700 bytes and renames it over one name that they all share. `--drafts apart` makes those files in eight other directories, and `--drafts beside` in the name's own.
Each reader opens and reads the name 100 times a second.

*Checked:* the name is never missing, and leads to one whole file that is not stale.

### frames

Writers write frames of 2 to 50 MB in chunks of 64 KiB to 1 MiB. Each keeps its latest eight, and removing an older one
is part of the time of a write. Meanwhile each reader goes round all the finished frames. `--rate` limits the frames
written in a second, so `--rate 1` measures mostly reading. `scripts/time-streams` runs it in several ways, beside a hot
file too, and times reads with two servers of each set down.

*Checked:* the size and every byte of each frame that is read, and each writer's last frame at the end.

### peak

An open loop at 150 operations a second for each client, or `--rate` in all. Clients form groups of about 40, each with
a manifest, a log, rename directories, spool directories and jobs. For half a second in every five, at a moment of its own,
a group does everything but frames and jobs three times as fast. These are the means for 600 clients, bursts included.
They come to 20,000 small writes, 5,000 renames between directories and about 330 MB a second.

| A second | Load | Kinds in the report |
|---|---|---|
| 14,400 | writes to 30 hot files: 400 a file, and 1,200 in a burst | `hot-write`, `hot-append` |
| 2,400 | reads and stats of hot files, by 4 of the 40 clients for each | `hot-read`, `tail`, `hot-stat` |
| 5,100 | on each client's own files, 3,570 of them writes | those of `lone` |
| 5,000 | in the rename directories, 4,500 of them renames | those of `rename` |
| 25,300 | stats in the library | `library-stat` |
| 19,700 | failed lookups along the library's search path | `failed-lookup` |
| 10,200, 1,200 | whole library files read, and library directories listed | `library-read`, `list` |
| 1,800 | tools read through the symlink `current` | `tool-read` |
| 0.2, at any rate | releases: four new tools, and the symlink replaced while every client has the old one | `release` |
| 500, 1,000 | 64 popular names of the whole farm: a new file renamed over one, and reads | `publish`, `published-read` |
| 500, 500, 200 | short-lived files in a group's four spool directories | `spool-create`, `spool-unlink`, `spool-list` |
| 2,160 | in jobs, 2,025 of them appends | `task-start`, `job-append`, `task-end`, `job-removal` |
| 3, 15 | frames written, and frames read by every fifth client | `frame-write`, `frame-read` |

**The library** has 65,536 files (`--library`) of 200 bytes to 32 KB, 400 MB in all, in 2,048 directories. In a run of ten
seconds about six in ten of a client's looks are at a file that it has never seen, and after a minute still more than four.

**A job** has 5 to 40 tasks on as many of a group's clients. They start at one moment, and race to make the job's directory
and its log, and to rename a file to the one name `leader` with `RENAME_NOREPLACE`. Each appends 30 lines in three seconds.
They end at one moment, each reading the log, and the last removes everything. A group starts a job every five seconds, or
more seldom at a lower rate.

Each client runs nine programs, and some run more, each in its own thread. A slow call delays the later calls of its
own program, as it would on a real machine, and no others.

*Checked:* all that the other workloads check, and every size, byte, absence and listing in the library. A published name or a
tool is never missing, damaged or stale. A spool lists exactly the client's live files. A job has one leader, and its log has
every task's lines.

**From cold.** On its own cluster, `peak` makes the files, stops every mount and server, and drops the servers' files from the
kernel's cache. It runs `farm-floor` while they are down, starts them again, and applies the load. The only calls before the
clock starts are a stat of the run's directory on each mount, and the opens of the files that programs keep open. On mounts of
your own, do the same in two stages. Otherwise the report says that the run was not cold.

```sh
sixfold bench peak --stage set-up --run-name tuesday --clients 600 /mnt/volume-{0..7}
# Restart the servers and the mounts.
sixfold bench peak --stage load --run-name tuesday --clients 600 /mnt/volume-{0..599}
```

### paths

One client stats a file six names below its mount, and a missing name in the same directory, as fast as it can. A second mount
made the file, and nobody changes it, so this is the cost of a warm walk.

### smallfiles

A client unpacks a tree of 200 files as `tar` would (create, write, set the time, close; no `O_DSYNC`), lists it with a
stat of each file, and removes it, over and over. Each pass over the tree is one operation. Give it two mounts, and the
listing goes through the second.

*Checked:* names, sizes and times in each listing, that a removed tree is gone, and one tree's contents at the end.

### floor

The least that a durable write can cost here. A quarter of a 4 KiB write goes over loopback to each of six threads,
which `pwrite` and `fdatasync` it in a file written beforehand; the write is done at the fifth answer. With
`--writers 1` the writer sends it itself. With more, all hand their writes to one thread, which sends those that are
waiting as a batch. The files go in `/var/tmp`, or in the directory that you name. Machines differ, so quote a result
as a ratio to the floor taken just before or after it.

### farm-floor

The least that `peak` can cost. It has the same clients, threads and arrivals, but each call is one request to one of 12 servers,
which have only sockets and `fdatasync`. A server sends its waiting writes to its five peers as one batch, with at most two
batches in flight, and answers at the fifth sync. A rename is two such writes side by side, on two servers. Half of the looks
at unchanging files ask a server, and the rest cost nothing, as if cached. There are no frames.

The servers are threads of the generator, with their logs in `/var/tmp` or the directory that you name, unless they have
[machines of their own](#across-machines-in-detail). `--save FILE` keeps the report, and `peak --floor FILE` shows it beside each kind.

## Reading a report in detail

As of 01f28ed8.

- **Latency** is kept to within 1%. In an open loop it runs from when the operation was due, so it includes queueing.
  An operation that is still queued a second after time is up is not run, but counts with its wait so far. So under heavy
  overload the percentiles are lower bounds, and grow with `--seconds`.
- **Caches start cold.** `--warm-up N` applies the load for N seconds more, before anything is counted. An operation
  that is still waiting when that ends counts with its whole wait. The report's first line says if there was one.
- **Counts and rates** cover the operations that were served: those that ended before time was up or, in an open loop, within
  a second of that. So a run of ten seconds can hide an overload of a tenth from this figure, though not from the latencies.
- **Served** is the share of the open-loop operations that were. In `manifest` and `log` without `--rate`, those are
  only the readers'. **A run counts only if 99% of each kind was served,** and the report names the kinds that fell short.
  `race-lost`, `create` and `job-removal` are outcomes of `race-won`, `replace` and `task-end`, and count in their shares.
- **Fairness** is the slowest writer's count over the mean, where writers run as fast as they can.
- **CPU** is all the time that the machine was not idle, so it includes mounts, local servers and anything else that
  was running. The generator's share is given beside it.
- **Costs** are given for Sixfold only: on its own cluster, or with `--nodes FOLDER` for the servers and mounts whose command lines name
  a path in that folder. Each is the total over the run, pings and background work included, divided by all operations.
  For the cost of one kind, use `--only`. `mount_us` and `server_us` are processor time as the scheduler counts it. `fuse_requests`,
  `messages`, `log_entries` and `syncs` come from the nodes' [metrics](../../docs/operate.md), and are `missing` if any node does not
  give them. Costs fall as the load rises, so quote them with the rate.
- The last line starts with `RESULT` and gives the headline figure as `key=value` words. `--json` gives everything,
  with a timeline of each second for showing drift or the effect of a failure.

## Across machines in detail

As of 01f28ed8.

Start the same command on each of N machines, in any order, with that machine's mounts and number:

```sh
sixfold bench peak --clients 600 --run-name tuesday --meet render0:7500 --part 3/30 /mnt/volume-{0..19}
```

Client C runs in part C mod N, so a hot file's writers are spread over the machines. Part 0 listens at the `--meet` address, without
authentication. Through it the parts start together and hand in their histograms. Part 0 prints the total and cleans up; the
others print their own share under `PART`. If one part fails, all fail, and the directory is left to look at.
Run one part on each machine, or its CPU is counted twice. Names carry the number of their part, so `--stage set-up` must run in the same parts as the load.

The servers' machines can join too. Add `--servers HOST:PORT,HOST:PORT,...` everywhere, and run the command on each of them with
`--server I` in the place of `--part` and the mounts. In `farm-floor` they are then its servers, and listen at those addresses. In any other
workload they only add their costs, for which every machine needs `--nodes`.

The parts share no clock. Every part still checks that all rows and lines are whole, and that all lines are in order
and there once, whoever wrote them; after the load each checks that all its own acknowledged changes are there. But
during the load, staleness is judged only against writes acknowledged in the reader's own part. The races of `rename`, status files and
frames also stay within a part. Jobs and their races span the parts.

## Ordinary programs in detail

As of 01f28ed8.

Two scripts time what the generator does not, on any file system. `scripts/time-tree` unpacks an archive, reads it cold and warm through
a second mount, lists it through a third, and removes it. `scripts/time-job-start` has many mounts read the same thousand files while one changes them.
`scripts/time-walk target/release/sixfold` times a `stat` on one mount: alone, from 4 and 16 threads, and beside a stream.
`scripts/time-slow-link target/release/sixfold` times small writes on a mount that reads up to 64 streams over a link of 1 Gbit/s. It needs root.
`scripts/time-locks target/release/sixfold` times 32 machines that append under `lockf`, and 40 that each rewrite a counter under `flock` or a lock file.

To see what a change costs, run `scripts/time-all target/release/sixfold` on the builds before and after it, in turn. It runs both scripts and eight workloads for a few seconds each,
on a cluster of its own, and prints one line of figures. With `GENERATOR` set to one build, both meet the same load. Its `peak` is small and warm.
