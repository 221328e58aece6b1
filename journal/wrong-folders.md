# Empty and old data folders on several servers

## The problem

A tester started three servers of a set on empty folders for 15 s, as happens when disks are not mounted at boot, and then put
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
server's run as well, and a store lists its last 64 runs. Nor can a rebuilt store be judged by a peer that was down during the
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

## Why the checks missed it

The simulator had a guard that refused to damage a second disk of a set, and so did the tests with real processes and the audit. All
three tested the promises, and no promise said what happens beyond the fault budget. One seed in eight now goes beyond it.

## What is left

- Four or more old folders that start while every newer one is down cannot tell, and serve their old files. The set stops as soon as a
  newer one starts. If five took writes meanwhile, those are lost when the right folders return.
- One server's word is enough to stop a set, since it may be the only right one. A stolen server credential can abuse that.
- Folders that are put back one at a time, after stand-ins have voted, can need `--salvage` although nothing is lost.
- A salvage with fewer than two intact stores can bring back deleted files as orphans. `fsck` lists them, and nothing removes them.
- A server that restarts out of reach of three peers does not vote, even if clients can reach it.
