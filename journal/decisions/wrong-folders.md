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

## Deleted inodes stay deleted in detail

As of 01f28ed8.

Once its tombstones are erased, a deleted inode has blank logs, just like one that is yet to be born. An old disk may still hold any entry that the inode ever had, or its tombstone.
These rules keep the two apart, however many disks go back in turn. [A model](../../testing/model/src/lives.rs) checks them.

1. **Only the first try of a birth starts a log.** A retry that finds the logs blank writes nothing, and a leader whose grants are all blank runs no recovery. So no id has a tombstone before its birth,
   and a tombstone may win over any other copy, whatever their versions.
2. **A recovery that keeps no birth deletes the inode.** A stale copy can call for such a recovery, and a second stale copy could outrank any other verdict.
3. **A recovery adopts no birth that four servers lack.** That recovery entry was never decided, or else its inode has been deleted since. If the birth is on one of only four servers that answer, the recovery waits for a fifth.
4. **A committed inode is on five servers, so if three intact peers have no trace of it, it has been deleted.** A copy of it goes into [quarantine](../../docs/design/healing.md#stores-that-have-lost-data).
5. **A store that has lost data treats a copy that is merely prepared in the same way,** since that may have been committed and deleted after the backup was taken. Until then its garbage collection leaves the inode alone.
6. **Such a store keeps a copy only if two intact peers have the inode too.** One alone may have been away during the deletion, and old stores that took its word in turn would add up to a quorum.
7. **Its copies in quarantine show as absent.** If they showed as partial, three old disks in turn would leave too few servers to tell the fourth, or a client, that the inode is gone.

## Stores that have lost data in detail

As of 01f28ed8.

The quorums allow for one store in a set that has lost synced data. Three empty stores would outvote the rest, and make every file look deleted. So the servers keep count.

Each store has a **generation**, which advances a few times a second while the server votes and the store changes. The store's superblock lists
its own recent generations, and those with which each peer has voted. Servers exchange superblocks when they start, and whenever those
change. A store has lost data if it was formatted as a replacement, was found damaged, or lacks a generation that a peer remembers, or the end of one.
Otherwise it is **intact**. The loss stays marked on disk until the store has finished an anti-entropy pass against three intact peers.
For a loss from before the server's start, any pass since then counts if three of its peers have stayed intact and have not restarted, because a peer that was away can reveal a loss long after its repair.
The superblock records the last pass too. After restarts, that counts for a loss that branched off before the pass, if three of its peers are intact, still have their generations of that time, and remember nothing that the store lacks.
The store counts as intact, to its peers and to `sixfold heal`, only once the superblock without the mark is synced.

| Stores that have lost data | What they do | The set |
|---|---|---|
| one | It catches up, and votes on an inode once it has compared that inode with three intact peers | works |
| two | They catch up, and do not vote until they have. A write that both accepted would be left on three servers if their right disks came back | is read-only |
| three or more | Nothing | stops |

- A server that has heard fewer than two voting peers, and fewer than three of any kind, for 8 s stops voting until it hears them again. A pong counts from when its ping was sent. Such a server may have missed a [revocation](../../docs/security.md#revoking).
  From the third second on it asks them through its mounts too, with a question that no mount can foresee. A peer counts as heard if it signs that its description is no newer than the server's own.
- A store signs the history in its greetings, and its peers keep that signature. A memory that would condemn a store counts only with it. The same holds for stints that one server passes on about another.
- A server opens no session until another has [called it at its address](../../docs/security.md#roles).
- A server that starts votes only once three intact peers have seen its superblock. Otherwise four old stores could serve a read before
  they heard of the two newer ones.
- A server reports a replica on which it does not vote as partial. So that replica is never evidence that the inode is absent or deleted.
- A replica that three intact peers have no trace of is not erased, but put in **quarantine** for a day. An intact store does this for at most 1,000 inodes in one
  run. Beyond that it keeps what it has, and `status` says so. It does the same with a committed version that is ahead of three intact peers.

- A store has **diverged** if it lacks a generation that a peer remembers, and also has one that the peer never saw. Another folder has then served in its
  place. Such a store may be the right one, and its peers may have forked from it. A fork takes four servers, of which only one can have missed a write
  by being down, so at least three served on wrong folders. The store is treated like an old one once that is ruled out: all five peers are in reach, at most one of them
  has lost data, and three intact ones have not been rebuilt since it last knew them. Until then it neither votes nor catches up, unless a pass has repaired it already.

Only an administrator can start a **salvage**, and no server chooses what it keeps. The command reads the six superblocks and finds the set's **sides**:
the largest groups of stores in which none remembers another folder in the place of another. If there is one side, it is kept. If there are several, the
administrator must name the stores to keep, and the others are **rejected**. A kept store is **complete** if it has lost nothing that the kept stores remember.
With `--right-folders` the administrator vouches for all six, and only a store that knows itself to be empty, damaged or rejected is not complete.

The command lists all six stores, applies [the same rules](../../crates/protocol/src/salvage.rs) as the servers will, shows the result, and asks. It then sends each
server the **plan**: the six roles, and the six boot ids. A server refuses a plan that was made for another run of itself, and otherwise stores it in its superblock.
Once all six have it, they go on by themselves, also after a restart, and serve no mount. They call the salvage off only if one comes back on another folder. There are three steps, and all six finish each before any takes the next:

1. Every quarantine ends, but for the copies that old stores have set aside as deleted. Those are restored in the next step, and only if the inode is kept without them.
2. Each store settles its own replicas. A rejected store first marks itself so on disk, and takes no part until a salvage has finished.
   - An inode that two complete stores lack, or that no kept store has, is **written off**. Its replicas go into quarantine, and show as absent instead of partial.
     Four partial replicas would leave too few servers to say that the inode is gone. They are erased after a day, or when a new inode takes their id.
   - A rejected store discards every other replica that ends at a version which no kept store has. Otherwise a recovery among old folders would outrank newer data by its epoch.
   - If fewer than four stores are complete, they commit the prepared entries that may have been acknowledged. Otherwise the next recovery would drop those entries silently.
     A recovery entry that three kept stores hold is left prepared, because the next recovery repeats it from its whole stripes.
3. Each server takes the newest committed version of each inode from any peer. All six supply fragments. A stripe that is on fewer than four is stored as damaged.

Each server then ends its grants, since copies have changed without log entries. The set stays down until it has been [mended](../../docs/design/admission.md#the-mend), which also raises the [count of inode numbers](../../docs/design/admission.md#inode-numbers) past all that are in quarantine.

[The journal](wrong-folders.md) has the reasons.
