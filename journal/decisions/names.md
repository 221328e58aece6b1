# Names: the lock order and the commit protocol

Status: current.

Transactions that hold one lock at a time, and the guard that could not keep up.

## The problem

A rename changes up to four inodes, on any sets, and must be atomic whoever dies. At the studio's peak 5,000 a second
go through a few busy directories. A lock that has to travel to each renamer and back allows about a thousand a second
on one directory, at best.

## Options

| | Why not, or why |
|---|---|
| Take all the locks in one order, then write intents and a commit | A directory's lock is held across another's wait, so waits chain, and nothing can be combined. Not built. |
| One coordinator for all contended renames | It would batch well, but is one machine's work however many sets there are, and it fights clients for their cached locks. Not built. |
| **A sequence of single-inode operations, with intents on names** | Each step holds one lock for one record, and any step can be relayed and batched. Chosen. |

So there are two layers. The lower one knows only one inode at a time, and cannot deadlock. The upper one lays intents
in one order (a newborn, files by id, directories by id) and commits on the last inode. An intent blocks only the same
name, so a busy directory has many at once.

Under `--locking eager` the same transactions run with travelling locks, which shows what combining is worth here: 306
renames a second against 2,264, with 40 clients on 22 machines (one run each).

**Aborting needs no marker.** A marker for each aborted transaction would have to be collected some day. The deciding
inode has a fence instead, a time up to which nothing may commit. A wrong clock costs a retry. (That was a mistake, and the fence is
now [a place in the log](ids-and-tickets.md).)

**A moved file's ctime is outside the transaction.** It is set beside it, and a directory's times move when the intent is
laid. That spares a stat of a busy directory from waiting for every rename. The cost is that those times can move for a
rename that then loses a race.

## The guard that had to go

Directory moves first shared one intent on a volume-wide inode, on the reasoning that they are rare. On one machine it
never showed. With 600 mounts on 30 machines, `peak` asks for 55 moves a second, and each held the guard for some tens
of milliseconds. The queue grew until calls failed after 20 s, and the run had no score.

Now a mover lays its intent and *then* walks the new ancestors, and withdraws if one of them is moving
(a8e1b3b; `crates/log/src/fs/ancestry.rs` has the argument). The model check covers it. Two movers that meet pause
for random times, so freedom from starvation is only probable.

## Fewer records

A rename was five records: touch, intent, commit, resolve, forget. The last two only write down what is decided, so they
now ride on the inode's next record, or go after 30 to 80 ms (e2290c3). The same commit lets a rename start from the
lookups that the kernel has just made.

We expected a clear gain from that. **No gain could be seen:** 2,258 to 2,807 before, and 1,938 to
2,898 after, on a quiet 32-core virtual machine. (The second set also had encryption and 600 mounts beside it, so it was
not a clean comparison.) It stays because it writes fewer records.

## Why 5,000 a second is missed

Forty mounts each run one rename at a time, so the target needs 8 ms for each. Counted on one machine, one operation of
`rename` is about 7.5 FUSE requests, 60 TCP segments and 60 wake-ups, and 3 ms of processor time. In sequence it has:

| | |
|---|---|
| 4.6 stats of the two directories | The kernel checks permissions at each step. A hot directory cannot be cached, so each is a round trip. |
| 2 lookups | |
| an intent, then a commit | two round trips and a sync each |

That comes to 11 to 12 ms on one machine, and 14 to 16 ms across machines. The next step would be to check permissions
in the mount, which removes the first row. It has not been tried.
