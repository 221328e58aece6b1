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

## Transactions in detail

As of 01f28ed8.

A create, link, unlink or rename changes several inodes, which may be on different sets. Its client makes it a transaction of single-inode
operations, so nobody ever holds one lock while waiting for another.

The client asks each inode for its **vote**. The inode checks its own edits, and either refuses or stores them as an **intent**: a change that is
recorded but not yet in effect. An intent keeps out whatever could make the check untrue, and a read that depends on it waits.
The one or two inodes that are asked last are the **deciders**. The transaction has committed once every decider's vote is committed.

| Call | Asked first, together | Deciders | Syncs in series |
|---|---|---|---|
| create, mkdir | | the directory and the new inode | 1 |
| unlink, rmdir | | the directory and the **victim**, which loses its name | 1 |
| link | the file | the directory | 2 |
| rename | whatever moves, any victim, and the source if it is another directory | the destination | 2 |

So a directory and one other inode decide together on a birth or a removal. Otherwise the directory of the name that is made decides alone, and
its vote takes effect in the same log entry.

Times are part of the edits, so a call that fails moves none. A directory's move to the time of its vote, or of any later change that has been carried out first.
A `stat` therefore waits for the intents that it finds. Only a later change of names postpones the mtime.

A change of a file's attributes, and a file lock, wait for the file's move only if that rests on its owner or on a lock. New moves of the file are refused meanwhile, as under rule 8,
or one with many names would never be without them. Any other file that is renamed votes only for its ctime and its [pointer](../../docs/design/admission.md#pointers).

Once the client knows the outcome, the call returns, and the client **resolves** each intent, which puts the intent into effect or drops it.
Nobody waits for those log entries, so each is deferred for up to 0.2 s, in the hope of sharing its inode's next one. Calls [across sets](../../docs/design/transactions.md#across-sets) are the exception.

A call that meets conflicts is tried again 32 times at once, and then with rests. After 100 s it gives `EIO`, and has changed nothing.
Both limits begin anew, up to 4,096 times, when the call has lost a race or has met another intent than before. So an overload does not fail it.

## The rules in detail

As of 01f28ed8.

1. **Anyone can finish a transaction.** Whoever has waited too long for an intent asks each decider whether it has voted, and resolves the intent accordingly.
   Otherwise a client that died would hide its names for ever. The wait counts from when the inode's leader first saw the intent in a wait. A client whose own
   attempt an outage has cut short finishes it in the same way, once the sets are back.
2. **A decider that says no to that question never votes afterwards.** The client may only be slow, and would otherwise commit a transaction of which an
   intent has been dropped. The decider raises its **abort watermark**, a sequence number in its log. Each vote names an entry that the client had seen
   committed on the decider when the attempt began, and is refused if that entry is below the watermark. The watermark never rises above the
   question's own entry, so a false number cannot block transactions that begin later.
3. **A new inode decides only in the lock term that its client saw before it asked the directory.** That term is the client's own, or the home's. An inode with no log cannot store a watermark. But the question
   is never forwarded, so it takes the lock, and ends that term. A client does not ask the question about an attempt that it is still making, since that might end no term. Each attempt has a new inode.
   Only a call's first attempt lets the new inode decide, because a leader that is short of memory could end every term too soon.
4. **A client drops its intents only if a decider has refused or will never be asked.** A vote whose answer is lost may have committed the transaction.
5. **A decider remembers its vote until every intent is resolved.** Otherwise whoever met one of those would drop half of a committed transaction. The record stays
   in a **vote slot**, a numbered item that belongs to the client. The client uses a number again only once every resolution is committed, so no message is
   needed to forget a vote. When an inode prunes its reply cache, or a directory is about to be deleted, [garbage collection](../../docs/design/healing.md#garbage-collection) first resolves the
   intents that the slots name.
6. **A new inode that is alive, and a victim that has no link left, count as having voted.** So neither needs a record, and deleting a file costs nothing on its directory.
   The answer matters only while the directory's intent is there. That intent holds the name, so no other transaction can have made the one or emptied the other.
   The transaction's own client cannot know that the intent is still there. So if it finds its victim gone, it finishes the attempt as anybody would, and then asks the directory for its record.
7. **A record names the inodes whose intents it commits.** An attempt that has [queued](../../docs/design/transactions.md#a-popular-name) has left an intent on a file that is no longer its victim.
8. **A vote waits for an intent only if it outranks that intent, or if its transaction holds nothing that a vote could wait for.** Otherwise it is refused. The client then
   drops its own intents, waits for the other's to go, and tries again. Waits thus lead only downwards, so there is no deadlock, and
   the attempt with the highest rank is never refused, so there is no livelock. **The older a call, the higher its rank,** so nobody starves. Its age is that of a [ticket](ids-and-tickets.md#one-order-in-six-queues)
   from the first set that answers, with a random number to break ties. No wall clock has a say. A link's intent on its file has the lowest rank of all, and a `chmod`'s [pause](../../docs/design/transactions.md#permissions) the highest.
   A new inode's intent holds nothing, and nor does a file's lost link: only a link's vote waits for that, and it is asked first.

**With only four servers,** nobody can abort or resolve, since both are writes. A read that meets an intent then reads each
decider, and answers as if the committed intents had been resolved and the others dropped. For other intents it waits as usual. It does this twice, and gives the first answer if
the verdicts are the same both times. That is because a transaction may commit, or its slot be used again, between two of those reads.
No change rests on such an answer. A vote checks again whatever its client has read, except for [a mover's walk](../../docs/design/transactions.md#directory-moves), which does not read in this way.

## Directory moves in detail

As of 01f28ed8.

Moving `a` into `b` while another client moves `b` into `a` would cut both off from the root. There is no volume-wide lock against this.

11. **A mover gets the moved directory's vote, then walks from the new parent up to the root, and only then asks the decider.** Of any moves
    that would make a loop together, the last to get that vote therefore meets all the others on its walk. If they have committed, it finds itself among
    its ancestors, and fails once it has seen the same path twice. If one is still under way, rule 8 says whether it waits.
    The walk never reads past an intent, as other reads do with four servers: that move may yet commit. If the intent cannot be resolved, the call fails.
    It also fails beyond 4,096 levels, and at a directory that goes on naming a parent which does not exist.

## Refusals in detail

As of 01f28ed8.

A victim or a moved directory knows nothing of the names. When it refuses, they may lead elsewhere, and be back in place before the client can look.

13. **A removal or a rename is refused only in a rehearsal.** That is an attempt with no deciders, so it never commits. The directories vote first. Their intents
    keep the names and the sticky bit as they are while the other inodes are asked. The refusal stands if those intents are still there afterwards.
    A call rehearses after an inode has refused it.

A directory that has more entries than its intents could remove refuses its own removal at once, without waiting for them.
A change of a directory's times or extended attributes, and a `stat` that subdirectories keep coming and going under, use a `chmod`'s [pause](../../docs/design/transactions.md#permissions) to get their turn.
A read-only mount cannot lay a pause. For its `stat`, the leader has new changes of the link count wait, by rule 8, until those under way have been resolved.

### Across sets

Every path through a directory needs its `stat`, so that must not depend on another set.

14. **If a decider is on another set, a `stat` shows a change of entries or a rename only once its resolve is committed.** The call waits for
    those resolves, which costs one more sync, and gives `EIO` if they fail. A `stat` that cannot have the intent resolved shows the old times and
    link count. So it misses no call that has succeeded, and shows nothing that an abort or a lost resolve could take back.

A `stat` that depends on a birth, or on a link that a file gains or loses, needs the decider and fails without it.
A directory whose decider is ruined shows its old times.
