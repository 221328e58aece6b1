# Homes

Status: current.

One server as the usual holder of each lock, and when a mount takes the lock instead.

## The problem

At 79eb0a9 a mount asked all six servers about everything that was not hot. A cold `stat` took a shared lock on each inode of its path, at
twelve messages or more each, and a lock that nobody would use again was kept until somebody recalled it. Under [the honest `peak`](../experiments/honest-peak.md), with 600 mounts at
10,000 operations a second, the mean operation cost 61 messages, and the hot write p99 was over a second. Only a file that the servers had found to be hot went to one server, which batched its writes.

So we turned the rule round. Every operation goes to one server, the inode's **home**, unless the mount has good reason to hold the lock itself.
[The design](../../docs/design/homes.md) has the result, and [read-leases](read-leases.md) says how unchanged things cost no request.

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
inode for a second. A mount that loses the lock goes back to the home, and needs new advice. That asymmetry was meant to prevent flapping, and [was not enough](../experiments/lease-timing.md#the-lock-flapped): losing the lock takes one request from somebody else,
and regaining it takes a second of silence.

A new inode has no history by which to judge it. Its creator locks it. At first it was born at its home unless the creator held the directory, and [that starved programs under overload](../experiments/lease-timing.md#overload).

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

## On one machine

An otherwise idle virtual machine of 32 cores ran each old commit and the new code in turn, three times each: 332261e beside 44b5a01, and 7eaad1e beside 79eb0a9. The ranges include every run.
`scripts/time-all` made all but the figures for `peak`, which had 600 mounts and ran for 10 s from cold.

| | 44b5a01 | 79eb0a9 | With homes and leases | Aim |
|---|---|---|---|---|
| `peak` at 10,000 a second: hot write p99, ms | 98-139 | 1,183, one run | 218-375 | **Missed:** below 44b5a01 |
| the same: served | all | 73% | all | |
| the same: library `stat` p99, ms | 575-843 | 7,248 | 214-340 | |
| the same: processor time for an operation, ms | 2.5-2.6 | 4.3 | 2.6-2.9 | |
| `peak` at 20,000 a second: served | | | 85%, and 80% of library stats; one run | **Missed:** all but the changes of names |
| A warm `stat`, µs | | 885-942 | 406-426 | **Missed:** 0.4 of 79eb0a9 |
| A missing name, µs | | 819-885 | 379-397 | **Missed:** the same |
| Reading a tree, warm, s | 1.4-1.8 | 3.0-3.2 | 1.4-1.5 | Met: as 44b5a01 |
| Reading a tree, cold, s | 2.0-3.0 | 3.2-4.2 | 2.9-3.4 | **Missed:** as 44b5a01 |
| `lone` with open and close, ms | 0.85-0.96 | 1.20-1.55 | 1.17-1.31 | **Missed:** as 44b5a01 |
| `ls -lR`, s | 0.5-1.1 | 1.4-1.7 | 0.7-0.9 | |
| `tar -x`, s | 8.5-9.6 | 11.1-12.6 | 10.5-11.3 | |
| `manifest`, writes a second | | 9,200-9,500 | 9,700-10,700 | |
| `log`, writes a second | | 9,600-9,900 | 8,900-10,300 | |
| `rm -r`, s | 3.0-3.6 | 3.3-3.4 | 4.3-4.9 | **Slower than 79eb0a9** |
| A job's start, cold, s | | 2.9-3.1 | 3.7-4.2 | **Slower** |
| `rename`, a second | | 3,300-3,400 | 2,600-3,200 | **Slower** |
| `frames`, MB written a second | | 176-209 | 163-181 | Probably slower |

An earlier trial, at cbcae99, gave `peak` 319, 449 and 1,871 ms beside 141, 151 and 361 for 44b5a01, with the host busy during the worst pair.

**On one machine `peak` is bound by the processor.** At 10,000 a second all three builds keep 25 or more of the 32 cores busy, and the p99 follows the queue for them. The servers now cost less than at 44b5a01, 1.0 to 1.1 ms an
operation against 1.3. The mounts cost more, 1.3 to 1.4 against 1.0, because an operation is 12 FUSE requests where it was 6.5: [the kernel no longer keeps directories](no-loans.md), and
[`default_permissions` has to stay](../experiments/path-walk.md#default_permissions-stays). A mount's profile is flat. Its code runs several times slower among 600 mounts than alone, which points to the processor's caches.
On a smaller and noisy machine, huge pages for the program's text took a fifth or more off the mounts' time, in two pairs of runs. That needed the program on a tmpfs with huge pages, and was not pursued.

`rm -r` ran just after another mount had listed the tree, so its unlinks went through the homes, at five requests each. We have not looked into `rename`. Later entries take up [the job's start and the cold tree](../experiments/cold-reads.md), and [`peak`](../experiments/crowded-machine.md).

The five crates of the core, `log`, `fs`, `replica`, `server` and `fuse`, grew from 15,898 lines to 17,715, with the fixes for faults that came in the same period.

### With the later work

The same comparison again, with 9d038a8 beside each old commit. That is after [cold reads](../experiments/cold-reads.md), [priorities](../experiments/crowded-machine.md) and [one transaction protocol](transactions.md).

| | 44b5a01 | 9d038a8 | 79eb0a9 | 9d038a8 | Aim |
|---|---|---|---|---|---|
| `peak` at 10,000 a second: hot write p99, ms | 122-141 | 89-119 | | | Met |
| A warm `stat`, µs | 129-137 | 399-434 | 803-938 | 449-492 | **Missed:** 0.4 of 79eb0a9 |
| A missing name, µs | 70-75 | 373-408 | 745-877 | 424-467 | **Missed:** the same |
| Reading a tree, cold, s | 2.4-2.6 | 2.0-2.3 | 2.7-3.7 | 1.8-2.7 | Met |
| the same, warm | 1.4-1.6 | 1.6-1.7 | 2.8-3.2 | 1.5-1.9 | **Missed** by a tenth |
| `lone` with open and close, ms | 0.69-0.81 | 1.18-1.26 | 1.28-1.40 | 1.29-1.51 | **Missed:** as 44b5a01 |
| `manifest`, writes a second | 16,400-17,900 | 12,900-13,500 | 10,600-11,600 | 11,900-12,700 | |
| A job's start, cold, s | 2.3-2.7 | 2.7-2.8 | 2.9-3.8 | 2.9-3.0 | |
| `rename`, a second | 5,700-6,600 | 3,700-3,900 | 3,300-3,700 | 3,100-3,500 | |
| `rm -r`, s | 2.3-2.6 | 4.8-5.4 | 3.4-3.6 | 5.4-5.7 | **Slower than 79eb0a9** |

With [fewer packets](../experiments/packets.md#what-it-gave), which also reversed the choice for occasional writes, 20,000 a second are all served.

## On separate machines

Twelve servers of 4 cores and 30 client machines of 8, with 20 mounts each, encrypted and from cold, at 1e8effd. They are virtual machines whose network is a tunnel with a
round trip of 2 ms when idle. Runs at 45,000 a second lasted 15 s, and those at 90,000 lasted 20 s. No answer was wrong. [results/homes](../../results/homes) has every report.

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

## Homes in detail

As of 01f28ed8.

Taking a lock costs a message to each of six servers, and a lock that passes round forty writers commits one write at each stop. So the
usual holder of an inode's lock is its **home**: a client inside one of the set's servers. Other clients **forward** their operations to
the home, in one request each, and read under the [leases](../../docs/design/read-leases.md) that it gives them.

An inode's group fixes an order of the set's six servers, and its home is the first that answers and is not the set's [laggard](../../docs/design/homes.md#a-server-that-lags). A file joins the group of its
directory, and so does a new directory's first subdirectory. Other directories are spread over all groups. Groups with the same first choice differ in their second, so a dead server's work is shared by the other five.

The home is an ordinary leader. It finds many operations in its queue, and commits them as one log entry. If clients disagree about
which server is the home, two homes share the lock like any other clients, which costs only time. A home's session lease is short, so the next
server in line takes over within a second. A home that cannot reach its peers declines a request, and the client goes to the next. So does a home that
reaches only four servers and would have to recover the inode, if the client reaches five and so the next home may too. A client that all six have declined takes the lock itself.
A home also declines writes if it reaches just five servers and one of them is full, lags or has a hung disk, unless the same is true of the client. A mount of which that is true forwards its writes at any size,
though it gives a mere laggard one attempt first.
A client that has only just connected to a set waits up to 0.1 s for the first in line, because a second home would take the lock and so end everybody's read leases.

## When a client takes the lock in detail

As of 01f28ed8.

Under its own lock a client writes in one round trip, and reads with none. A client takes the lock in three cases:

- **The home advises it to.** The home does so once one client is seven writes ahead of twenty a second, which takes eight writes at full speed, if no other client has asked for
  anything on that inode for a second. A slower writer is better off at the home, where a write is one packet from the client instead of six. It gives no such advice for a directory that others are walking through. What the client had forwarded just before it asked for the lock
  is handed back to it, or the home would take the lock straight back.
- **The write is larger than 256 KiB,** and so not worth a second trip through the network.
- **The inode is new,** and is a directory, or a file in a directory whose lock the client has, or comes within 50 ms of the client's last create, or has an overloaded home. Unpacking a tree thus passes no home.

Anybody else's request goes to the home, which asks for the lock, so the servers recall it. From then on the former holder forwards too. It gets the lock back
only on new advice, which takes a second without other callers, or ten seconds if the last advice was less than ten seconds old when the other client came. So a lock
that others want more often than that stays at its home. Before it advises a client, the home recalls the leases of the others, so that no write has to wait for that recall.

A mount that runs with `--locking eager` or `per-op` turns to the home too, if others already wait for a directory's lock when it gets it, or if it has to hand a lock on while a call waits for an intent.
A change of names has many steps, and each would otherwise wait for the lock to go round. The mount stays there, without read leases, until the home advises it to take the lock, or it has had no call for a second.
Nor does it take a lock just for a resolve, or for the vote of what it removes or renames.

A client that hears no server at all does not turn to the next home. Its requests might still arrive, and would take the lock from the usual one.
