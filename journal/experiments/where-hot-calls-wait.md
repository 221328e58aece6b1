# Where a hot call waits

## The question

At the peak a hot write took two to three times a hot read, and an append twice that again. A write to a client's own file was no quicker. `manifest`, `log` and `lone` all missed their aims. Which waits are in series, and which can go?

[A trace](where-hot-calls-wait.patch) joined each operation with its requests, its calls, and the home's entries and notices. The same patch has the switches below.

## With long links

Forty mounts ran the peak's hot and own files 16 ms from one set, on a busy machine, so that a round took about 20 ms. These are means in ms, from before [gathering for notices](../decisions/gathering-for-notices.md).

| Call | In all | At the home | Of that |
|---|---|---|---|
| Hot read | 23 | 0.7 | |
| Hot write | 50 | 27 | 24 for the commit, and 3 for a place in the window |
| Hot append | 116 | 92 | 10 for the window, 24 for the commit, 18 for the notice ahead, 39 for its own |
| Read or `stat` of a hot log | 37 | 17 | The rest of the notice under way |
| Write to an own file | 53 | 37 | 30 for the commit, and now and then a fetch of its stripes |

1. **A hot write is one request and two rounds, with or without its open.** The path, the open and the close added 1.3 ms on average.
2. **A notice takes as long as the slowest of forty holders,** which was nearly two rounds. That is why an append takes more than twice a write.
3. **A read of a log must wait for the notice under way.** One kernel may already show the new size, and another not yet. So the read can be ordered neither before nor after it.
4. **A rotated append is two such reads and an append,** since its program compares `stat` with `fstat` before each line.
5. **Own files go through the home on purpose.** A client of the peak writes each about once a second, and [takes the lock](../../docs/design/homes.md#when-a-client-takes-the-lock) only at twenty.
   Under its lock it would save a round, but exchange twelve packets with the servers for two, and [those packets make the round slow](where-a-hop-goes.md). Its next read asks too, since a write ends the copy.

## `manifest` and `log`

Three runs of 3 s each, in turn, on 32 quiet cores with disks in memory. Each cell has the writes a second, with the median run's µs of the servers for an operation.

| | `manifest`, 2 ms apart | `log`, 2 ms apart | `log` on loopback |
|---|---|---|---|
| Before the gathering for notices | | 2,461; 2,394; 2,366 (428) | 4,908; 4,225; 4,629 (459) |
| **As it is** | 4,406; 4,273; 4,307 (369) | 2,688; 2,606; 2,524 (421) | 5,424; 5,102; 5,328 (466) |
| Two unsynced entries | | 2,683; 2,533; 2,499 (416) | 5,564; 5,211; 5,346 (465) |
| Eight | 4,503; 4,336; 4,338 (362) | | |
| A spared call counts ten times | | 2,668; 2,476; 2,558 (386) | |
| A finished sync does not wait for [the crew's pause](../decisions/gathering.md) | 4,544; 4,468; 4,542 (362) | 2,755; 2,480; 2,563 (440) | |
| The same, and a pause of 0.5 ms | 4,938; 4,791; 4,914 (409) | | |
| A pause of 0.25 ms | 4,931; 4,994; 5,095 (433) | 2,777; 2,502; 2,608 (525) | |
| No pause | 4,629; 4,854; 4,875 (452) | 2,652; 2,576; 2,605 (544) | |

The gathering for notices gains `log` 8% and 15%, and its mounts 12 to 16% of their time. **A shorter pause would gain `manifest` 15%,** at a sixth more of the servers' time. We kept the pause, since the peak is short of packets.
Even without it `manifest` has only 0.7 of the floor's 7,100. A write then still passes FUSE, and one in four a path, an open and a close, which add 0.8 ms to the floor's 5.6.

## On 42 machines

These are single runs of `peak` at 90,000 a second for 14 s, with each call's mean time by itself. The first two rows are of an earlier hour, and differ in other changes too.

| | Hot read | Hot write | Hot append | Served | Cores stolen from a server: mean, worst |
|---|---|---|---|---|---|
| Before, a4ad545f | 16.7 | 48.5 | 123 | 73% | 0.7, 2.2 |
| With the gathering, 5eb188b8 | 14.5 | 44.8 | 95 | 80% | 0.9, 2.7 |
| As it is | 18.1 | 50.8 | 107 | 76% | 1.3, 4.0 |
| A spared call counts twelve times | 14.7 | 46.5 | 94 | 78% | 1.2, 2.9 |
| A busy log sends a notice only every 50 ms | 18.5 | 47.4 | 103 | 79% | 0.9, 1.7 |
| Eight unsynced entries | 17.2 | 45.7 | 123 | 79% | 1.0, 3.4 |

An append has fallen from 2.5 times a write to 2.1. **The switches showed nothing** that the hosts' noise does not explain, and none lowered a server's 44,000 to 48,000 packets a second. So they stay out.

## `lone`

The system calls of one second of writes were recorded on the same machine, which slowed a write to 1.3 ms. These are the medians of the first of three runs, for writes of 256 bytes or more.

| Step | µs |
|---|---|
| The request reaches the mount, and is passed on | 60 |
| Another thread reads the caller's call and stack from `/proc` | 125 |
| The entry is made, coded and encrypted | 100 |
| It is sent to the first five servers in turn | 205 |
| The fifth wakes, and accepts it | 195 |
| Its thread for syncs wakes | 50 |
| The write and the sync | 375 |
| The answer is sent, read and given to the kernel | 200 |

The floor has the sends, the sync and two of the wake-ups too. No other step is over a tenth of the whole, so **no one change reaches 1.4 times the floor.**

- **The look at `/proc`** tells a whole call from the first piece of a long `writev`. With the package's setting of `fs.fuse.max_pages_limit`, an overwrite needs none. These runs had the kernel's default.
- **A worker that synced by itself** would save 50 µs, and be deaf for as long as a disk stalls. Not built.
