# Rebuilds take as much as leaves the farm alone

Status: current.

## The problem

A rebuild took eight files at a time, in steps of 128 stripes that the server's own thread decoded, and ten queries for each small file. That keeps few of five peers' sixty drives busy. It knew no order, and shared a drive's queue with clients.
A restart during a drive's rebuild made the server read all its fragments, since more than 32 damaged ranges cannot be noted.

## The changes

We timed an empty server on real processes, with all stores in memory, in the optimized debug build. The machine's load was 70 to 160 on 32 cores, and each figure is one run.

| | Before | After |
|---|---|---|
| 32,000 files of 4 kB: batches of 64 | 1,850 a second | 10,700 |
| Processor time for that: the server; its peers | 15 s; 47 s | 3.2 s; 7.9 s |
| Files of 40 MB: up to 64 at once, decoded by jobs | 141 MB/s | 174 and 182 |
| The same, with steps up to four times as long and one copy fewer | | 199 and 217 |

**We had expected far more of the large files.** Without drives there was little waiting to overlap. The server's workers took 57% of its time, for receiving four times what it rebuilds, and that is about one whole thread. The aims were 25,000 files a second and 400 MB/s, and both are missed here.

- **Batches keep the rules in one place.** One query inspects 64 inodes, and one brings the answers that their repairs will ask for. Each then runs the ordinary repair, which looks among those first. A repair of its own for small files would have repeated every rule about deleted, undecided and disputed inodes.
- **The pace follows a probe's round trip,** since fragments share connections and threads with log entries. A fixed 64 would put 32 MB ahead of the pings on a slow link. It never falls below the old eight: a busy farm's round trips vary by more than twice with no rebuild at all.
- **The weakest first.** A peer lists what it owes from its index, and the server repairs first what both lack. The simulator's test loses a drive on two servers, and stops a third with a third of the rebuild left.
- **A drive runs one background call at a time,** beside three for clients. That needs no timer: it fills an idle drive, and gets about a quarter of a busy one.
- **The store reads ahead,** since only its index knows where a piece ends. A stream of 48 requests costs the simulated drive two.

| Left out | Why |
|---|---|
| Copy all rows first, and owe the fragments | Writes would have their spare server back sooner. But a store would count as intact while it lacks most of its data, and it makes no rebuild quicker |
| Rebuild straight to the drives | It spares the flash one write, and needs a second way to change a row |
| Several steps of one file at once | A patch could be older than entries that the repair has learned meanwhile |

## On drives of capped speed

One run, with four drives for each server at 20 MB/s and 50 requests a second, 128 MB of flash, and sixteen streams of 128 KiB calls, under a load of about 200:

| | Measured | What the caps allow |
|---|---|---|
| Writes that outlast the flash | 114 MB/s | 320 |
| Cold reads | 248 MB/s | 480 |

Both miss the aim of 70%, and we did not find out how much of that was the machine. That flash holds only a dozen pieces. Rebuilds on such drives, and a hot write's p99 beside one, have not been measured.
