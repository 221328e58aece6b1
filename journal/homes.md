# Homes

## The problem

At 79eb0a9 a mount asked all six servers about everything that was not hot. A cold `stat` took a shared lock on each inode of its path, at
twelve messages or more each, and a lock that nobody would use again was kept until somebody recalled it. Under [the honest `peak`](honest-peak.md), with 600 mounts at
10,000 operations a second, the mean operation cost 61 messages, and the hot write p99 was over a second. Only a file that the servers had found to be hot went to one server, which batched its writes.

So we turned the rule round. Every operation goes to one server, the inode's **home**, unless the mount has good reason to hold the lock itself.
[docs/PROTOCOL.md](../docs/PROTOCOL.md#homes) has the result, and [read-leases](read-leases.md) says how unchanged things cost no request.

## The home is an ordinary lock holder

The server's client for hot files already took ordinary locks and sent ordinary log entries. Making it the usual holder therefore changed nothing in grants, recovery or repair,
and two servers that both act as an inode's home cost only time. What went is the code that told hot inodes from quiet ones: the servers' count of
contention, their reply that turned a lock request away, and the mount's memory of which inodes were hot.

## Which server

| Option | Verdict |
|---|---|
| A hash of the inode, as before | A directory and its files have different homes, so a lookup with attributes is two requests, and a listing with attributes is one to each server |
| **The inode's group. A file takes its directory's group, and directories are spread by a hash** | Chosen. One home answers for a name and for the file behind it |
| Directories inherit too, down to some depth | A cold walk would be one request for several names. But one show's tree would land on one server, and nothing yet moves groups |

The price is that a cold walk costs one request for each directory on the path, and that all of a directory's files are on one set.

## When a mount takes the lock

The home decides, because only the home sees every caller. It advises the lock in its answer to a client's third write in a row, if nobody else has asked for anything on that
inode for a second. A mount that loses the lock goes back to the home, and needs new advice. That asymmetry was meant to prevent flapping, and [was not enough](lease-timing.md#the-lock-flapped): losing the lock takes one request from somebody else,
and regaining it takes a second of silence.

A new inode has no history by which to judge it. Its creator locks it. At first it was born at its home unless the creator held the directory, and [that starved programs under overload](lease-timing.md#overload).

### Occasional writes

A program that writes to its own file a few times a second can hold the lock, and send each write to six servers, or leave the lock at the home, which costs a hop and lets the home
share packets among many clients. We built both. Commit 349feb8, "Try leaving occasional writes at the home", advises the lock only for writes that are under 20 ms apart, where
the kept code allows 2 s. The runs are those of the next section, with the two builds in turn.

| | Lock after 3 writes, 2 s apart at most (kept) | 20 ms apart at most |
|---|---|---|
| 45,000 a second: hot write p99 | 659, 709 ms | 768, 726 ms |
| the same: a write to a client's own file, p50 | 66, 62 ms | 62, 59 ms |
| the same: the servers' processor time for an operation | 358, 363 µs | 358, 360 µs |
| 90,000 a second, one run each: served | 74% | 82% |

At 45,000 there is no difference. A client of `peak` spreads six writes a second over sixteen files, so few files reach three in a row under either rule. The runs at 90,000 favour
the home, but they are single runs of an overloaded cluster, and the kept code ran first, on machines that had only just started. We kept the rule that gives a steady
writer one round trip. The comparison is worth repeating once the cluster can serve 90,000.

## On separate machines

Twelve servers of 4 cores and 30 client machines of 8, with 20 mounts each, encrypted and from cold, at 1e8effd. They are virtual machines whose network is a tunnel with a
round trip of 2 ms when idle. Runs at 45,000 a second lasted 15 s, and those at 90,000 lasted 20 s. No answer was wrong. [results/homes](../results/homes) has every report.

| | Floor | 79eb0a9 | With homes and leases |
|---|---|---|---|
| **45,000 a second:** served | all | 58% | 96%, twice |
| hot write p50 and p99 | 14, 42 ms | 384, 2,298 ms | 90, 659 ms; 92, 709 ms |
| library `stat`: served, and p99 | 14 ms | 39%, 10.9 s | 99.96% or more; 1.8 and 2.3 s |
| renames served | all | 23% | 47% |
| the servers' processor time for an operation | | 663 µs | 360 µs |
| **90,000 a second:** served | all | 30% | 74% |
| hot write p99 | 168 ms | 12.4 s | 8.3 s |
| renames served | all | 6% | 12% |

**No run counts,** because none served 99% of every kind. Three things limit `peak` now.

1. **Names.** All the slow requests that we sampled from the logs were replaces of a popular name, each waiting its turn behind others that take several round trips. At 45,000 a second only
   the programs that rename fell behind, along with the reads that those programs make. A mount's other renames probably wait behind its stuck one, for the kernel's one rename lock.
2. **Round trips in series.** A program makes one call at a time, and a cold path is one request for each directory and one for the file. When a request takes tens of milliseconds, a program that
   is offered 75 looks a second cannot keep up. That is why looks fell behind at 90,000, while writes to a client's own files, at 6 a second, did not.
3. **Why a request takes that long is not known.** At 90,000 the one server that we watched used 1.0 of its 4 cores, its busiest thread 0.4, and the tunnel 1.15. The client machine that we watched lost 29% of
   its time to its host. The floor also has to cross that tunnel, but with fewer messages, and without the 300 MB a second of frames and large reads that share a mount's connections with its small calls.

## Wrong guesses

- **That homes would cut the messages of a cold farm severalfold.** At 10,000 operations a second they fell from 61 to 22. A mount that has made only 170 calls has seen few directories, so it sent about
  three requests for each call, and the homes were cold too. At 45,000 a second the figure is 12, and at 90,000 it is 9.
- **That all the servers' time in a cold run went on the load.** A sixth was the scrub, which begins at a restart. It was limited by bytes, so a store of small files got 4,000 reads a second.

- **That a home which declines a request may have run it.** The mount marked every declined write as in doubt. A create in doubt must consult the reply cache of an inode that may
  not exist yet, and 17 of the simulator's first 5,000 seeds went round that for ever. The home knows whether it has tried the write, and now says so.
