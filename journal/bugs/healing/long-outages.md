# Tidying up while a server is down

Tombstones that starved every other chore, and tidying at a cost that does not grow.

## The problem

Outside testing killed one server of each set and deleted 120,000 files. From then on no deleted file gave its space back,
and a dead mount's file locks were never freed.

A tombstone is erased only when all five peers answer, so with one down the tombstones stayed. They counted as unsettled
inodes, like a file that waits to be reaped. Four times a second the chores rebuilt a map of every unsettled inode, and took
the first 4,096 that were due **in id order**. Every tombstone fell due again after a few seconds, so beyond some tens of
thousands a round never got to the newer files, which have the higher ids.

Reading the code showed four relatives:

- The store kept every unsettled id in memory, and read them all at start-up.
- Tombstones shared their rows' key range with live inodes, so a sweep that listed a bucket read its tombstones too.
- An open file with a lock or without a name was looked at every few seconds for as long as it stayed open.
- A round waited for its slowest chore, so one transaction whose decider could not be reached held up all the others.

## What we do now

**Chores follow a queue by due time.** The store reports each inode that becomes unsettled or settles, and nothing scans.
After a restart, one paced pass reads the unsettled inodes from the table. Up to 32 tasks do the chores, and the rounds go on
beside them.

**An inode that only waits for a close leaves the queue.** If two looks are equal, the inode is pinned on this server, and
every client that holds a lock on it has pinned it, then only an event can give it a chore. The sessions report those events:
a pin that ends, a lock that its client has given up, and six seconds of silence. The inode then needs no further wait.

**Tombstones wait in a queue in the table.** Each checkpoint appends the new ones in numbered rows of up to 512 ids. A task of
its own does nothing while any peer is down. Otherwise it takes about 16,000 from the front, and asks about 512 every 0.1 s.
Those that cannot go yet return to the back, and the pace then drops to 512 every 2 s. The rule for erasing is unchanged.
A tombstone's state has a row in a key range of its own, which costs a second lookup when an inode is not in the table.

## Options that we did not take

These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Keep the scan, and start each round where the last one ended | It ends the starvation, but a dead client's lock would wait for a whole cycle, which grows with the outage. |
| An index of tombstones by inode id, walked with a cursor | Each erasure leaves a deletion marker in the LSM tree. The next walk would step over millions of those under the server's mutex. Numbered rows need only point reads. |
| Erase when four peers agree | The fifth may hold the live copy, and the tombstone is the one positive sign that the file was deleted. |
| An index on disk from each client to its locked files | The sessions already know which files a client has open, and a locked file is open. |

## Numbers

One set on tmpfs with one server killed, on a machine whose 32 cores were all busy with other work; one run each. A mount made
and deleted 120,000 files. Then a new mount wrote and deleted 200 MiB, took a `flock`, and was killed.

| | At 44b5a01 | Now |
|---|---|---|
| Processor time of an idle server in 10 s | 2.05 s | 0.15 s |
| Its resident memory | 225 MiB | 57 MiB |
| The lock is free after | not in 30 s | 5.7 s |
| The space is back after | not in 30 s | 8.0 s |
| All tombstones are erased, after the server's return | not measured | 53 s |

In the simulator, five idle servers with 50,000 tombstones each asked each other about 16.8 million inodes a minute. Now they
ask about none. At the pace above, a day of deletions at the peak's 140 a second would take about an hour and a half to erase.

## What we got wrong

- In the first real run after the change the lock came back and the space did not. The file had been reaped, but only a
  checkpoint frees space, and a server that is never quiet made one every 30 s. A large deletion now brings one within 2 s.
- When clients began to send the list of locks that they hold, each new list woke every open file of that client. Now it wakes
  only the files whose locks are missing from it.

## What is left

- An unlinked file whose client is cut off from one server stays in that server's queue, and is asked about every few seconds.
- A tombstone takes a row of the table until it is erased, so a long outage does cost disk space in proportion.

## `df -i`

It showed the blocks again, as inodes. Each store now counts the inodes that are alive, and the mount adds up the median of each
set, since a server that is catching up may count too many or too few. The count follows a create within about a second,
and a deletion once the file is reaped. Nothing limits the number of inodes but room, so each free stripe counts as a free one.

## Why the checks missed it

Every outage in the simulator and the fault tests ended within seconds, and tidiness was checked only afterwards, with all six
servers up. A seed deletes a few dozen files, far below a round's limit. And no check asked what an idle server does: the waste
was there with one tombstone, but only a hundred thousand made it fail a call.

Now some seeds have a second run in which a server stays away. The other five must tidy up without it, and then ask each other
nothing for two minutes; at 44b5a01 the first such seed fails. `crates/sim/src/outage.rs` starts with 120,000 tombstones, and
counts rows read and inodes looked at. No test had ever read `df -i`.
