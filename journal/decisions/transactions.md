# One transaction protocol

Status: current.

One protocol for every change of names, why the victim still votes, and a queue that forecasts victims.

[The design](../../docs/design/transactions.md) has the rules. This entry says why they are those, and what they bought.

## The problem

Names jammed `peak`. On 42 machines at 45,000 operations a second, [only the programs that rename fell behind](homes.md#on-separate-machines), and every slow request that we sampled was a replace of a popular name.
A replace had to lay an intent on its victim before it could commit, and it learnt its victim only when the replace before it had finished. So replaces of one name ran in single file, at several round trips each:
240 to 270 a second on one machine, and about 90 on a slow one.

The code was hard to follow too. There were two ways to commit, one for renames between directories and one for everything else. Reservations made replaces take turns. Speculative intents hid one of the two syncs of a create or an
unlink by guessing the program's next call. A rename ran in five nested loops, and the rules for the 13 kinds of edit lay in nine functions.

## The options

| | Verdict |
|---|---|
| **Followers.** Only those who can refuse vote. The directory finds the victim and commits alone, and the victim is told afterwards | Our plan when we began. Not built, for the reasons below |
| **Everybody votes, and a popular name forecasts its victims** | Chosen |
| The same, with the queue only in the leader's memory | Saves one log entry for each contended replace. But the queue would be lost at every move of the lock, and a dead client's place would need a timer of its own. As an intent, a place is cleared away like any other |
| A vote on top of undecided votes, which commits if those do | As many steps as the queue. But a dead client's call could then take effect long after its death, when a slow client ahead of it committed |
| The home runs the whole transaction | [Its gain was measured, and it was not built](#what-a-home-that-ran-the-transaction-could-gain) |

### Why the victim still votes

A follower makes a commit visible on one inode before another knows of it. That has four consequences, and we met them while working out what the simulator's checker would have to allow.

1. If a client dies after the directory's log entry, the victim's link count changes seconds later, whenever somebody finishes the transaction. The checker would have had to accept that, and so would users.
2. If the victim's set cannot be written, a committed unlink can neither be completed nor undone. Either its name waits for that set, which breaks the promise that four servers can read, or the name goes while the link count stays.
3. Whoever finishes a transaction must send the victim's intent again, so applying it twice must be harmless. That needs an id for every link, in every directory entry.
4. A lookup of a popular name waits for every replace that is under way to be completed.

What followers buy is that nobody needs to know the victim beforehand. A forecast buys the same: the directory knows what each queued replace is bringing, so it knows the next one's victim. All the queued clients
then get their victims' votes at the same time, and their last votes share log entries. A forecast that turns out wrong costs a retry and nothing else, so the queue has no bearing on safety, and lookups do not wait for it.

The queue is what is left of reservations. It differs in that a place is part of the transaction's own first vote, and that those who wait are working meanwhile.

Two things had kept the victim from voting beside the directory. It would have had to remember its vote, and garbage collection would then have taken the directory's lock for every deleted file. But a victim with no link left can only have
voted, as long as the directory's intent holds its name (rule 6). And a new inode cannot store a refusal, which its creator's lock term now stands in for (rule 3).

### Ranks

A vote that holds something and meets another's intent must either wait or give way. The usual answer is to order transactions by age, but our clocks have no say in anything else, and a machine whose clock was ahead would always lose.
So a rank is the number of failed attempts. The same comparison replaced the random pauses of two directory moves that meet.

### The mount's lookups as hints

A rename used to look both its names up again, although the kernel had just done so. The client now keeps what the last lookups found, and the votes check it. That removed one of four round trips in series.

## What each call costs

These are [tests](../../testing/sim/tests/round_trips/name_budgets.rs), with the locks at the homes. The entries include those written after the call has returned, on a volume that is otherwise idle.

| | Syncs in series | Round trips | Log entries | Of which somebody waits for |
|---|---|---|---|---|
| create, mkdir | 1 | 2, of which the first takes the new inode's lock | 4 | 2 |
| unlink, rmdir | 1 | 1 | 4 | 2 |
| rename within a directory | 1 | 1 | 2 | 2 |
| replace within a directory | 1 | 1 | 5 | 3 |
| rename between directories | 1 | 1 | 5 | 3 |
| replace between directories | 2 | 2 | 6 | 4 |
| link | 2 | 3 | 3 | 2 |
| move of a directory | 2 | 2 | 5 | 3 |

The entry that forgot a transaction's record is gone, and so is the one that corrected a guessed create's times. What nobody waits for now is the two resolves. Each rides on its inode's next entry if one comes within 30 ms (now 200), so under `rename` a call costs 2.8 entries in all, and
under `tar -x` a create costs two. A resolve cannot be left out: an intent that stayed would have every later leader ask the other decider again.

## What it gave

On machines of 32 cores that ran nothing else, with two commits in turn and three runs of each. Each pair of columns had its own machine, and the second machine's host was busy.

| | 44b5a01 | 9d038a8 | 79eb0a9 | 666068e | Aim |
|---|---|---|---|---|---|
| `rename`, a second | 5,700-6,600 | 3,700-3,900 | 1,600-2,500 | 2,200-3,000 | **Missed:** 8,000 |
| its p99, ms | 13-19 | 17-23 | 25-39 | 21-29 | **Missed:** 15 |
| Replaces of one name from other directories, a second | | | 131-148 | 598-846 | **Missed** here: 1,000. A quieter machine gave 852 to 1,240 |
| from its own directory | | | 129-157 | 714-836 | **Missed** likewise |
| its readers' p99, ms | | | 77-142 | 730-1,493 | **Missed:** 20 |
| `tar -x`, s | 7.0-7.6 | 10.1-10.7 | 15.3-16.8 | 14.9-15.5 | **Missed:** 1.3 times as fast as 44b5a01 |
| `rm -r`, s | 2.3-2.6 | 4.8-5.4 | 4.9-5.0 | 7.3-8.0 | **Missed,** and slower than both |

**The readers of a popular name are worse off than before,** while its writers get five times as much done. Each reader is offered 100 reads a second, and falls behind once a read takes over 10 ms, so its p99 grows with the length of the run.
The `open` no longer waits for any intent. But the `fstat` after it shows the link count, and so must wait for the replace that has already laid its intent on the file, which takes a round of the queue.
Asking the directory whether that replace has committed would avoid the wait, and has not been tried.

**On separate machines no program falls behind for a popular name.** At 90,000 operations a second [all renames and publishes are served](../experiments/packets.md#what-it-gave), where 12% were. What limits names is the number of their requests.

### What a home that ran the transaction could gain

The figure for `rename` is missed, so we looked at the other design. A home that ran the whole transaction would take one request from the mount, and send the votes and resolves itself. It could not have fewer log entries.
So we measured a bound that it cannot beat: an unsafe build in which each directory applies its edit at once, with no intent and no resolve.

| Plain renames between directories, 40 mounts | A second | Mounts' and servers' processor time for each, ms |
|---|---|---|
| As built | 4,027; 2,672; 4,093 | 2.4-3.0 and 2.6-3.2 |
| No intents and no resolves | 3,479; 3,445; 4,561 | 2.2-2.6 and 2.4-2.7 |
| And no new ctime for the file | 4,527; 3,643; 5,273 | 1.8-2.4 and 1.9-2.2 |

That is a tenth at most, where the target needs twice. Nearly half of the time goes on the mounts, which answer 22 FUSE requests for each rename, and no protocol changes that. 44b5a01 was quicker because its kernel cached directories, which [was not safe](no-loans.md).

On separate machines, [packets are the limit](../experiments/packets.md), and there a home would help only if it had fewer to send. It would not. Half of its votes would cross to the other set, on connections as sparse as a mount's, and
each such packet then costs two servers where a mount's costs one. We count ten packets at the servers for a rename today, and eight then, for one more hop and ten more rules.

### What did not help `rm -r`

An unlink is a vote of the directory, under the mount's lock, and one of the file, at its home. The first reaches the disks a little earlier, so the second waits for the next sync. 79eb0a9 hid that by guessing the next unlink.
Against 5.3 to 6.6 s as built, leaving the directory at its home gave 5.4 to 7.3, because each lookup is then a request. No garbage collection gave 4.9 to 6.8, and deferring resolves ten times as long 5.0 to 6.3.

The switches for all these runs are in the commit "Try leaving steps of a rename or an unlink out".

## What the model found

The [model](../../testing/model/src/names) was written from the rules by somebody who had not written them, while the code was being written. The simulator had passed its first 600 seeds with all of these in the code.

| Flaw in the first rules | Mending |
|---|---|
| Three renames in a ring each overtook the next for ever, because every refusal raised a rank | Ranks stop at eight, and the tie is broken once for each call |
| A vote on a wrongly guessed victim waited for a link, which waited for a queued replace, which waited for the first | A link has the lowest rank, and so never waits while it has an intent |
| A queued vote and an exchange, or a link, refused each other for ever | A queued vote first waits for its turn, and may wait for a link |
| A client that finished its own attempt said no for a new inode without ending its own lock term, so the birth could still run | A client leaves its own live attempts alone |
| A mover's walk met an ancestor that had since been emptied and removed, and reported `ENOENT`. The old protocol did so too | The walk starts again. That alone spun for ever, so the walk also waits for a removal |
| A `stat` of a directory passed a later `mkdir` and showed a later `rmdir`, which gave a count that the directory never had. The old protocol did so too | A `stat` waits again unless its count lies between the true ones at its start and its end |

One doubt is left. An error such as `ENOTEMPTY` stands if the names led to the same inodes before and after it. A name that leaves and comes back in between, by four other calls, could make it false. [It did, and has been fixed](../bugs/names/false-enotempty.md).

## Wrong guesses

- **That followers were needed for replaces to batch.** They only need to know their victims early.
- **That a replace which had lost its forecast could simply go to the back of the queue.** Its new forecast would come from another that was about to lose its own, for ever. Hence rule 10.
