# Empty and old data folders on several servers

Status: current.

Empty and old folders on several servers: generations, forks, the quarantine and the salvage.

## The problem

A model started three servers of a set on empty folders for 15 s, as happens when disks are not mounted at boot, and then put
the folders back. Every file was gone, nothing had been logged, and `status` said that the data was safe.

Three things combined. A server formatted any empty folder unasked. A server erased an inode of which three peers had no trace,
which is sound only if at most one store of the set has lost data. And nothing checked that assumption.

We repeated the recipe with one set and 40 files, 20 of them newer than the old copies. The wrong folders ran for 25 s.

| Wrong folders | Before: `status` meanwhile | Files readable afterwards | Now: `status` | Files |
|---|---|---|---|---|
| three empty | healthy, "safe" | **0** | stopped | 40 |
| three old | healing | **20** | stopped | 40 |
| four empty | healthy, "safe" | 40 | stopped | 40 |
| four old and one empty | healing | 40 | stopped | 40 |
| six empty | healthy, "safe" | 40 | stopped | 40 |

## Telling that a store has lost data

An empty store is easy: formatting marks it. An old one is consistent, and looks like a server that was merely down.

| Option | Verdict |
|---|---|
| Distrust every store after every restart, until its first sweep has ended | After a power cut all six distrust each other. Three old stores and three new ones also look symmetrical: each side has inodes that the other lacks. Not built. |
| Never erase; keep tombstones for ever | Stops the erasing, but four old stores still outvote two new ones, and give old answers. Not built. |
| Each store counts its changes, and its peers remember the count | **Built.** DRBD's generation identifiers and Ceph's epochs do the same job. |

A bare counter is not enough, because an old copy that runs for a while counts past the original. So a generation names the
server's run as well, and a store lists its last 16 runs. Nor can a rebuilt store be judged by a peer that was down during the
rebuild, so a count of rebuilds comes first.

The generation advances at most four times a second, and only while the store changes. That costs a busy server up to four
small syncs a second, off the write path, and an idle one nothing.

## What a store that has lost data may do

The simplest rule is that it does nothing until it has caught up. But a rebuild of 50 TB takes days, and one more outage in that
time would stop all writes to the set. So one such store still votes, on each inode that it has just compared with three intact peers.

Two such stores do not vote at all, and three do not even repair themselves. This is about the way back, not about quorums. A
write that is acknowledged by two stand-ins is left on only three servers when the operator returns the right folders, and
cannot be decoded. A folder that never votes never advances its generation, so the right folder is still the newest when it returns.

## When the right folders are gone

Some command must bring the set back. `heal --salvage` could roll each file back to the newest version that four servers have, or forward to the newest that any has.

- Rolling back keeps more bytes, but mixes moments. A new directory would name inodes that have gone back to before their birth.
- **Rolling forward** keeps every name, owner and link count, because one copy of those is enough. Stripes that are on fewer than
  four servers are stored as damaged, so that reading them fails and the file can be deleted or restored. We chose this.

The same rule mended a relative. One stripe with three damaged cells used to keep a replacement disk from ever finishing its sweep.

## The quarantine

Generations cannot show a copy that is less than about half a second old. For that, and for mistakes that we have not thought of,
healing no longer erases on the evidence of absence. It hides the copy in place for a day. Moving the copy to a file of its
own would have meant rewriting a terabyte to quarantine one. A store that is not known to be old stops at 1,000 inodes.

## What we got wrong

The simulator found the first four within minutes.

- **Old stores laundered each other.** Five old stores met the one newer server in turn. Each, on being found out, took itself for the
  only one, and caught up from the other four. Now what one peer remembers counts against all the others at once.
- **Stopping made stores forget why they had stopped.** A server that ceased to vote closed all its sessions, its peers' too. Each then
  saw no other store that had lost data, and voted again, ten times a second.
- **The first rule for voting on an inode could deadlock** with all six servers up. It required the store to hold every pending record
  of its peers. A bulk record on three of them can be neither decoded nor dropped until that very store answers the takeover.
- **One lie could keep a store from ever catching up.** A hostile writer told a single server that a record was saved. A store that had lost
  data then waited for ever for four sources of that version. Healing now passes over a version that three intact peers lack.
- **A stripe's version was its record's sequence number.** Old folders that take writes use those numbers again for other bytes, and a
  later repair would have kept the wrong cells. We saw this on paper, and the version now includes the tenure. It costs up to nine
  bytes for each run of cells in the table.

## Forks, which an independent audit found

A model that had not seen the code ran 70 random mixes of folders under load, and all held. Three aimed recipes did not:

| Recipe | Before | Now |
|---|---|---|
| Three or four old folders start beside a server that was merely down. Clients only read. All right folders go back, and the set is salvaged | 56 to 161 files gone, or hundreds of appends; `status` said "safe" | Everything is back |
| Three to five folders go back by 0.1 s, and are read. Then the same | 7 to 17 objects unreadable, overwrites undone | With two, four or five folders, everything is back. **With three, 7 to 24 objects still give `EIO`**, but none is silently wrong |
| Everything crashes under load, three folders are lost, and the set is salvaged | 8 to 41 of 300 files gave `ESTALE`; some were absent or short, with no error | Every name and size is right, and lost stripes give `EIO` |

Our wrong guess was that reading changes nothing. A reader recovers the inode, and the recovery gives the old contents a higher epoch. The lagging
server kept that epoch, counted as intact because its own history had never gone back, and so outranked five right folders.

| Option | Verdict |
|---|---|
| Refuse to vote with only four servers after a restart | Breaks the promise that a set with two servers down can be read. Five old folders would still fork. Not built. |
| Rank versions by the number of writes, not by the epoch | Right for a fork that is only read. With five voters, garbage collection writes too. Not built. |
| Let the operator name the right folders | Exact, but a wrong list loses data silently. Not built then; [built later](salvage.md), with a forecast. |
| Remember each peer's whole history, and tell a store that has **diverged** from one that is old | **Built.** Ceph's divergent log entries and Kafka's leader epochs answer the same question for one log. |

An old copy lacks generations. A right folder whose copy has served lacks generations too, but also has some that the peer never saw. To make that exact
for a copy taken within one generation, a store notes at each start where its write-ahead log had ended. Six histories must now fit in the superblock's
block, which cut the list from 64 runs to 16.

Our first rule kept every diverged store out until a salvage. A second audit showed that one restored snapshot can diverge too, within the fault budget, if the
only peers that saw its later generations start late. Such a store now [catches up by itself](diverged-stores.md) once its peers rule out a fork.

The third recipe had another cause. The last acknowledged entries of every inode are only prepared, and the salvage went by committed versions. The
rebuilt stores then counted as witnesses that those entries had never been acknowledged. The salvage now commits an entry that all but one of the complete
stores have. The price is that a write which was in flight, and never acknowledged, can make its stripes unreadable.

## Why the checks missed it

The simulator had a guard that refused to damage a second disk of a set, and so did the tests with real processes and the audit. All
three tested the promises, and no promise said what happens beyond the fault budget. One seed in eight now goes beyond it.

That scenario then missed the forks. It forked five folders and never four, so the one tainted store was always taken away again, and it let the set
go quiet before a loss for good, so nothing was only prepared. It now has a fork with a lagging server, and a planted bug shows that this can fail.

## What is left

- Four servers with old data that start while every newer one is down cannot tell, and serve their old files. The set stops as soon as a
  newer one starts. If five took writes meanwhile, those are lost when the right folders return.
- A second salvage, with only some of the right folders back, could erase most of what those held. [salvage.md](salvage.md) tells how that was mended.
- Three folders that go back by less than a generation are not noticed, and a reader's recovery then drops or rewrites entries that were acknowledged
  but only prepared. The right folders are left with three fragments of those stripes. The salvage could decode the small entries from their extra
  fragments, and does not. For the large ones only noticing in time would help: a store that starts would have to compare its newest entries with its peers' first.
- Two folders that are lost in a crash under load may need a salvage before they catch up.
- A hostile writer can split an inode three against three. No recovery then succeeds, and a store that is rebuilding does not finish until a salvage.
- One server's word is enough to stop a set, since it may be the only right one. A stolen server credential can abuse that.
- Folders that are put back one at a time, after stand-ins have voted, can need `--salvage` although nothing is lost.
- A salvage with fewer than two intact stores can bring back deleted files as orphans. `fsck` lists them, and nothing removes them.
- A server that restarts out of reach of three peers does not vote, even if clients can reach it.
