# The hops of a publish

Status: current.

## The problem

In `bench peak` a client's hot writes share a thread with its publishes: it writes a draft, and renames that over a name that all 600 want. A publish comes about once a second and took 600 to 870 ms on separate machines.
So far more than one hot write in a hundred waits behind one, and **a hot write's p99 cannot be below a publish's own time.**

We logged every FUSE request and every call that left a mount or a home, with 20 mounts 10 ms from their servers. A **hop** is one plain round trip. A write through a home is two.

| Step of a publish | Hops | Why |
|---|---|---|
| The kernel looks the draft's name up | 1 | |
| The home locks the new inode | 2 | [Rule 3](../../docs/design/transactions.md#the-rules) needs its lock term |
| The two votes | 2 | |
| The reference, and the write with its notice | 4 | [Cut to 2](needless-questions.md) by the mount |
| The kernel looks the draft up again | 2 | The name's lease came only with the next log entry, and the write had ended the lease on the file |
| It looks the target up | 1 | |
| The errand, across sets | 7 | One of them only told the home how far the draft's log had come |

## The changes

The gains are round trips in `farm/name_costs.rs`, whose budgets are tests.

| Change | Its gain | Its cost |
|---|---|---|
| **From a client's second create in a group within 5 s, the home locks the next id ahead** | 2 for each create | One unused lock for each run |
| **An errand's first vote on a draft presumes that its log is young** | 1 for a publish, and two messages | A file that is old is handed back, as all were. A cold one reads its reply cache |
| **A name is leased to its writer when the resolve runs,** and a leased name is believed whatever intents the directory's copy shows | 1 for a publish | |
| **A creator's spared lease answers for the file's permissions** | 1 on a real mount, for a draft that is open to read too. The simulated routine did not pay it | |
| **In a directory that others are changing, one lookup after a listing no longer fetches the whole page** | An unlink in a spool took 3 hops more after each listing, and leased dozens of files that their owners then had to recall | `ls -l` there takes one round trip more |

| Routine | Before | After |
|---|---|---|
| A draft replaces a name that all want | 16.5 | 12.4 |
| A file is made, written, and removed 2 s later | 9.6 | 8.5 |
| A lock file is made and removed | 7.2 | 5.1 |
| A draft replaces its mount's own name, in one of 32 directories | 14.2 | 13.3 |
| A job moves between queues | 5.9 | 5.9 |

The first three changes were counted in two steps: 13.5 with the lock and the vote, and 12.4 with the lease. The kinds of messages divide the first step.

## The victim's vote

That trace had few publishers. On 42 machines the homes' counters showed two hops more: in most runs, **about nine publishes in ten that stood in a line had their victim vote after their source,** also at half the rate.
An attempt [took its place](lines.md) once its source had voted. Answers that come together wake their tasks in no useful order, so the line was nearly always shuffled, and had stopped guessing.

Now an attempt takes its place as it begins. Once its source has voted, it waits as long again for the sources ahead, which is what another victim would cost it, and then passes them over. The mode without guesses is gone.

In the simulator's three loads of 600 far publishers, the other victims fell from 1,891, 2,591 and 3,465 to 238, 890 and 1,251, and the tests now allow 1,800.
Their rates rose from 608, 620 and 756 a second to 632, 882 and 882, but changes of the log's window had come in between. One seed each.

It made `forty_replacers_that_lock_for_each_operation_wait_under_a_second` dearer to simulate: 607 s in the whole check, where it had taken 204 and 287. Its five seconds now hold 20,600 calls, where they held 18,000.
Side by side, one case took 291 s of a processor on the older code, and was stopped after 454 on the newer. In 13 of 14 samples of its stack it was in the stores' checkpoints, and none was in the line. The two profiles are alike.
We think that each checkpoint rewrites the replaced files that await deletion, so that the cost grows faster than the calls. We did not count those.

## What we got wrong

- **The early lease first gained 0.3.** Its copy of the directory dates from before the entries in flight, and so still showed the intent that had just been resolved. The mount saw that, and asked anyway.
  The same had been spoiling other leases on names in busy directories.
- **To presume every voter young** cost a cold source a read from its disk, where the handing back had shown that it needed none. So the home presumes it only if it knows the source.
- **The first lock ahead [starved publishers](../bugs/overload/publishers-starve-with-locks-ahead.md),** since it left even a busy creator's files to the home, and asked after every create, errands included. Now such a creator keeps its own locks.
  But busy now means within one group. At the peak a client creates three files a second in different directories, so one create in seven counted as busy by chance, and its lock then had to come back for the errand.
- **A planted bug that a patch's page called caught was not.** None of 16 moments fell between an errand's commit and its resolves. The test now stages that moment too.

## Why a rename is no quicker

On real mounts a job's move took about 7 hops: 5.5 for its two or three rounds, 0.7 for its target's lookup, and the rest for leases on directories that it seldom visits. The trace showed no wait that the rules do not demand.
These gains are worked out, and not measured.

| Not built | Would gain | Why not |
|---|---|---|
| All three inodes decide together, also across sets | 2 hops | The anchor would have an intent that another set's outage keeps in doubt, against rule 15. It also costs 0.75 entries |
| The same within one set | 0.5 hops; 2 within a directory | It needs the model first |
| No wait for a far file's resolve if both directories share a set | 0.5 hops | A restore of that set could lose a move that today is made again |
| A directory's first eight subdirectories stay on its set | 1.5 hops, and a quarter of the entries | A narrow tree would lie on one set. And eight would be chosen to fit the benchmark, whose queues are meant to be on different sets |
| Every rename as an errand | About nine packets of its mount | The same hops, and the mount would lose the leases that spare it two lookups |
| Lease a lock file's name to those who poll it | Half of their requests | Each unlink would wait for the slowest of them |
