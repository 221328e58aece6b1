# The peak on separate machines: counting packets

Where calls wait on separate machines, and six ways to send fewer packets.

## The problem

With homes, leases and one transaction protocol, 42 machines still served only 81% of `peak` at 90,000 operations a second, and the floor served all of it with a hot write p99 of 17 to 35 ms.
The servers had a core to spare. Nobody knew where the time went.

## Where the slow calls wait

We built with probes at every hand-over, from the mount's queue to the sync and back, and read the scheduler's counts. The commit "Try probes, and switches for threads and sockets" has them. The servers had 4 cores, and the clients 8.

| A step, at 90,000 a second | p50, ms | p99 |
|---|---|---|
| The round trip of a read that the home answers from memory | 14 | 78 |
| of which the home's own work | 0.1 | 6 |
| of which the wait for the home's thread | 1.0 | 19 |
| A log entry, from the home until five servers have synced it | 41 | 117 |
| of which the wait for a replica's thread | 0.8 | 23 |
| of which the write and the sync | 0.4 | 9 |

So most of a call is spent between the machines, although an idle round trip takes 2 ms. These virtual machines' network is a tunnel, which takes 1.4 cores of each server.

**The slowest 1% wait behind their own program.** A program makes one call at a time, and in a burst a writer is offered 36 writes a second. Once a write takes over 28 ms, every burst leaves a queue. So the p99 does not
follow the slowest step, but the median. It is 42 ms when a write takes 9, 141 at 14, 450 at 29, and over 900 at 44. Those four runs had only the hot files, those and the library, those and the names, and all but the frames.

**The floor breaks in the same way, when it sends as much as we did.** At 200,000 operations a second its hot write p99 was 591 ms, and at 300,000 it was 3.6 s. At that rate its client machines sent about as many TCP segments as ours did at 90,000.
The floor needs 0.7 requests for an operation. We needed 1.7, and the appends of mounts that had locks came on top. So the work was to send fewer packets.

## What we changed

| | Before, a second | After |
|---|---|---|
| **Occasional writes stay at the home.** Three writes within two seconds of each other used to move a lock. It now takes more than twenty a second | 8,400 log entries from mounts, each six packets and six answers | 350 |
| **So does an occasional new file.** Its lock, birth, resolve, first write and release had each gone to six servers | among those | 3 requests for a create |
| **A write's answer brings a lease on what it changed.** A mount used to look up the name that it had just made, and then stat the file that it had just moved | 15,900 lookups | 8,600 |
| **A first subdirectory joins its parent's group,** and a directory that holds nothing else brings a lease on it | 38,000 requests for permissions, early in a run | 22,000 |
| **An `open` for writing needs no size,** so a hot file's leased permissions are enough | 3,600 stats, each in series with a hot write | none |
| **A resolve waits 200 ms for an entry to carry it,** not 30, and is not taken for a slow call meanwhile | | over half find one |

This reverses [an earlier choice](../decisions/homes.md). When we first compared occasional writes at the home with those under a lock, renames jammed both builds and hid the difference.

**Creates at the home have a price.** One server then leads the logs of all the files of a directory. In the simulator's overload, where a message costs a server a millisecond and 240 programs create files in one directory, some
programs did not finish one file in two minutes. We had [met this before](lease-timing.md#overload). Letting the creator take the lock when the home is overloaded came too late by itself, since all 240 began at once.
Letting a client that creates often take the locks was not enough either: in 3 seeds of 8 a program still finished nothing. With both rules the slowest program finishes 4 to 8 files, against 10 to 12 if every creator takes its lock.

## What it gave

On servers of 4 cores, 14 s from cold, the share of library stats that were served rose from 70% to 96%, and that of renames from 59% to 87%. Those are single runs on two clusters, and neither counts.

With 8 cores for each server, the load is served. These runs of 666068e were on one cluster, encrypted and from cold, with the floor before, between and after them. Every answer was right, and 99% of every kind was served.
We have no run of older code on such servers, so how much is due to the cores is not known. The idle round trip was 3 ms. [results/packets](../../results/packets) has the reports.

| p99, ms | Floor, three runs of 20 s | 60 s | 60 s | 300 s | Aim |
|---|---|---|---|---|---|
| Hot writes and appends | 91, 13, 10 | 234 | 116 | 142 | **Missed:** twice the floor. The last two are 11 and 14 times the floor next to them |
| the same, p50 | 8.5, 4.6, 4.3 | 25 | 18 | 18 | |
| A write to a client's own file | 47, 11, 8 | 121 | 61 | 60 | **Missed:** twice |
| A library `stat` | 18, 5, 4 | 1,091 | 315 | 197 | **Missed:** twice |
| A rename | 70, 16, 13 | 617 | 275 | 394 | **Missed:** three times |
| The longest small call, with its wait behind its own program | 570, 123, 165 | 3,188 | 1,393 | 1,938 | **Missed:** 1 s |

The machines were at their noisiest during the first floor and the first run. In the long run, checkpoints and compactions left no mark: the mean of each second's p99 stayed between 88 and 166 ms in every half minute.
The three servers that we looked at peaked at 1.1 to 1.4 GB. A build that also [handles laggards](../decisions/limping-servers.md#on-separate-machines) served 96% of 180,000 a second, and 72% of its renames.

On one machine with 600 mounts, 20,000 a second are now all served, where 9d038a8 served 90%, in three runs of each. The hot write p99 is then 0.7 to 1.2 s, with 31 of 32 cores busy. At 10,000 it is 44 to 49 ms, against 59 to 99.

## What gained nothing

Each is one run of 14 s on servers of 4 cores. Runs of the same build differed by more than any of these.

| | Served | Hot write p50, ms | Packets into a server, a second |
|---|---|---|---|
| As it is | 95% of hot writes | 194 | 23,500 |
| Each server thread passes over its sockets at most once a millisecond, only one thread runs the replica, no scrub, and all at nice 0 | 98% | 111 | 23,100 |
| and Reno in place of BBR | 94% | 144 | 22,800 |
| and delayed acknowledgements instead | 92% | 157 | 21,200 |
| and both, with a third of the pings | 99% | 168 | 21,000 |

On servers of 8 cores, the second row's p50 was the first's, 46 ms, and two entries in flight for each inode instead of four made it 55. Pacing would also cost a lone writer its millisecond.

## What is left

A server still gets 23,000 packets a second, where the floor's gets 13,000, and a round trip takes 7 ms instead of 2. Of the 125,000 requests a second in the second half of a minute:

- **51,000 change names.** A rename is a lookup of the new name, two votes, two resolves and the file's ctime. The floor sends two requests. [A home that ran the transaction](../decisions/transactions.md#what-a-home-that-ran-the-transaction-could-gain) would not send fewer.
  The answers to resolves could wait for another packet, which would save a tenth of all packets.
- **About 40,000 are first looks in the library,** where the floor is allowed 29,000. One lease on a directory and the attributes of all its files would halve them. It needs a second kind of record at the home, and a compact cache in the mount.
- **25,000 are writes,** as in the floor.

Renewals and pings add 24,000.

## Wrong guesses

- **That the servers' threads were in each other's way.** They wait for a core about as long as they run, but with 8 cores and three of them idle, a round trip was hardly quicker.
- **That frames held the small calls up.** Without them the hot write's p50 was still 90 ms.
- **That a directory made straight after its parent marks a chain.** With several threads on a mount it seldom does. The creator now goes by the parent's link count, while it has the parent's lock.
