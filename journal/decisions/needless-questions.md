# What a hot write waits behind, and the questions that the mount no longer asks

Status: current.

Three of the changes below were taken back for a while, on suspicion of [a wrong answer](../bugs/mount/zeroes-in-a-sent-log.md) that proved to be older.
They came back after [an independent reading](../experiments/checking-write-behind-and-the-pin.md#the-three-savings). The open's check by permissions is now left out for a file that is open or has pages, unless its sizes are followed.

## The problem

With 40 mounts 2 ms from their servers, a hot write's p99 in `bench peak` was fifty times the floor's. The write itself took two round trips.
[A trace](needless-questions-trace.patch) joined each operation of the generator with its FUSE requests, and those with the calls that left the mount.
The slowest 2% of hot writes had spent 2% of their time on themselves. They waited for their own thread's publishes (51%), library reads (23%), other hot writes (11%) and published reads (10%).

**The first cause was that no `open` was ever recognized.** The mount asks for less when `/proc` shows an open, but knew only `openat`. The generator calls `open`, as musl does.
So every open read all the attributes of each busy directory on its way, which waits for that directory's transactions, and no cold read brought its data along.
The C library's programs were spared, and so was the generator without FUSE, which is why no test saw it.

## The changes

Each figure is the round trips that the change saves in one operation, by the trace's count of calls. Times on the traced machine meant nothing, since it was full.

| Change | Publish | Published read | Library read | Hot write |
|---|---|---|---|---|
| `open` and `creat` count as opens | 2 | 1 | 0.4 | 0.25 |
| An open's check of a file needs only leased permissions, and `StatToRead` and `StatSettled` bring that lease | 0.9 | 1.8 | | |
| A reference that nothing will cover is sent ahead: beside a create with `O_RDWR`, and beside the lookup of a name that has just changed | 2 | 1 | | |
| An extension of which only its author must hear is answered as the notice leaves | 1 | | | |
| A rename's source needs only permissions, which its creator has leased | 0.9 | | | |
| A target that the kernel did not have gets a stand-in, which also answers the kernel's second lookup | 2.2 | | | |

In all, the calls that leave the mount fell from 18.5 to about 11.5 in a publish, from 7.4 to 4.5 in a published read, from 1.56 to 1.1 in a library read, and from 1.26 to 1.02 in a hot write.
The changes were built together, so the table divides that gain by which calls vanished, and not by separate runs.

A lookup also looks at its caller once, where it looked up to three times.

**The early answer.** The notice to an author exists because another machine could be shown the size before the writer has woken. The writer itself has no use for it: its kernel has the size when the call returns.
Five servers have the entry by then, so no recovery drops it. Every other call, the author's own reads too, still waits for the notice. Nor can a later answer overtake the notice, since only the entries of the notice under way are answered.

**The stand-in.** The kernel checks a rename's victim only for its kind, and in a sticky directory for its owner. So a file that this kernel does not have gets a node of its own with made-up attributes, which no later lookup is given.

## Figures

The builds took turns on 32 cores that ran nothing else, with `bench peak --clients 40 --round-trip 2000`. They differ only in these changes and in [the cure for a new log](../bugs/mount/new-log-stalls-appenders.md).
Times are in ms, and every answer passed its check. The host held the last run up for far longer than the others.

| | Before | After |
|---|---|---|
| A publish by itself, mean | 193; 210; 154 | 88; 116; 123 |
| A create in a spool by itself | 84; 95; 79 | 44; 56; 56 |
| A library read by itself | 17.0; 18.8; 16.4 | 13.2; 15.7; 16.0 |
| A hot write's p50 | 160; 361; 93 | 19; 65; 64 |
| **Its p99** | 1,351; 1,745; 1,040 | 621; 944; 868 |
| The floor's p99 | 15; 14; 48 | 13; 30; 14 |
| The mounts' µs for an operation | 1,707; 1,709; 1,686 | 1,672; 1,705; 1,724 |
| `lone` on loopback: an append's p50 | 1.50; 1.60; 1.59 | 1.27; 1.38; 1.44 |
| Its write | 1.05; 1.12; 1.12 | 1.10; 1.16; 1.23 |
| Its open, write and close | 1.48; 1.57; 1.56 | 1.56; 1.65; 1.76 |
| `log`: appends a second | 2,443; 2,338; 2,387 | 2,426; 2,485; 2,378 |

The later build had the trace compiled in and switched off, which still boxes each task once more and reads the clock. That may be the lone write's 4%, but we did not check.

## Why the p99 is still fifty times the floor's

**We had taken that machine for one with cores to spare, and it has none.** An operation costs 1.7 ms of the mounts, 1.35 of the servers and 0.75 of the generator. That is 23 cores at the mean rate, and a burst has 2.5 times that rate.
So each burst of half a second leaves a backlog of about as long again, whatever the round trips. Even a lookup that needs one round trip of 2 ms took 4.7 on average, and a hot write 13.
The floor sends a fraction of the packets and crosses no FUSE, so it never fills the machine. To meet the figure there, an operation must cost under 2.1 ms in all.

A mount's share has no single cause. On a full machine its reader of requests took 42%, the network's thread 35%, the looks at `/proc` 16%, and the two threads of a raise 5%.
Half of all that is in user space, where no function has 3%.

**The bench's own delay was part of it.** Four queues carried every packet, each with one thread to read and one to write, and each packet woke the reader at its sender's cost. That took 23 µs a packet on a full machine.
In [a patch](../unfinished/delay-in-turns.patch), one thread for each of eight queues takes turns with short sleeps. On a full machine, the floor's hot read then took 5.2 and 4.5 ms by itself, where it had taken 12.0 and 8.8. Some of that is only the larger share of the cores.
The figures above are without it.

## Two more rounds of a published read

With the three savings back, their own budget failed: a published read made 6 calls where it allows 5. A trace showed two needless ones, and the budget is now 4.

| Needless call | Cure | Saves |
|---|---|---|
| The read from which notices count was made twice. The third confirmation woke the `open`, and a fourth in the same batch found no read under way, and asked for a review | A woken reader counts as reading | One request in most opens of a changing file, and more often the busier the mount is |
| The kernel asks twice for a replaced name, and both lookups went to the directory | The second gets the entry that the first has found | One round trip, and one more with its references if the name has been replaced again |

We had turned the second down, since another thread may find a newer file in between, and the older answer would make the kernel drop that one's name. So each directory's node counts the names that it has given, and any other than the first lookup's own ends the short cut.
Only the entry is kept, and attributes are read as usual. Both lookups belong to one call if no check of the directory lies between them. A stacked file system makes no such check, so its layers get no short cut.

## What it costs

- With references sent ahead, a create with `O_RDWR` that never writes sends 18 messages for nothing. So does the read of a leasable file under a name that has just changed.
- Each file that a home makes has a second lease, which its deletion recalls.

## Checks

Three mounts replaced one name, read it and appended to one log, for 40 s while servers were killed or paused, and for 40 s while mounts were paused. That was 3,860 replaces, 6,543 reads and 3,822 appends,
with `FIONREAD` and `sendfile` just after each open. No answer was stale or made up, and a sticky directory refused every replace that it should. Somebody who did not write the code found nothing in a like run.

## What was not taken

| Idea | Why not |
|---|---|
| Answer `ENOENT` for a rename's target, and ask nothing | Landlock and SELinux check the right to remove only if the kernel sees a victim |
| Answer `ENOENT` to the lookup before a create with `O_EXCL` | Only the caller's stack shows that the name is the path's last, and that is [a glance](glances.md) |
| Spare a `stat` through a busy directory that directory's home | The check on the way and the `stat` of the directory itself differ only in the stack |
| Raise a size on the thread that got the notice | A prefetch can lock the page at any moment. The two threads of a raise are only 5% of a mount's time at the peak |
| Leave out the look at a short read | [It alone tells a ring's](parts-of-ring-reads.md). It is about 1% of a mount's time |
