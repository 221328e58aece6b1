# A reader borrows other mounts' receipts

Status: current.

It adds to [receipts](receipts.md).

## The problem

A mount that has only read has no receipt. If its set was reverted with its memory while it slept, only the count that each server remembered telling it could show that, and a restart
empties that memory. In the simulator, such a mount read a file of 100 lines, slept through a revert, other writes and six restarts, and then read the file as empty.

## The options

| Option | Verdict |
|---|---|
| Treat a store's newest receipt as the reader's own, and refuse the set if three stores lack it | The plan that we began with, and unsound. That write may be on one store only, and never be committed. Five stores then lack it with no fault at all |
| Lend only committed receipts | A mount's recovery cannot pass others' receipts on, so a committed write's receipt can be on three stores or fewer. And one writer's false commit would have stopped every mount |
| Borrow a receipt once five servers have named it | Under load no two pongs name the same one. An echo in the next ping would do, a whole ping later |
| Store the counts that were told | A row for each client at each pong |
| **Hold each store only to the receipts that it has named itself** | Chosen. It needs no agreement, and no knowledge of commits |

A pong names the newest receipt that its store has synced. The mount keeps the last of each of four writers, for each store, and names them in its next hello. A store that lacks one has lost synced data.
If the chronicle shows any loss or short start since that pong, the mount forgets what it had borrowed, and leaves the verdict to the chronicle. Otherwise the server was reverted with its memory, unnoticed.
That is the finding that the told counts give, so the same rule follows: two such servers, with no word from the second in between, and the mount refuses the set.

- **The receipts of a server's own clients are not lent.** Those are reverted too, and would count up to the same ids again.
- **A server that is found reverted is doubted until another is found sound.** It may be the first of six to answer, and its home would have served the waiting read.

## What it costs

A pong grows by about 15 bytes, and a later hello by up to four such ids, each a look in the index. Nothing is stored. Receipts [are never deleted](receipts.md#what-stays). Whoever changes that must first keep a deleted one from passing for lost.

## Can it refuse a sound set?

We printed every verdict of the simulator's first 700 seeds or so, which revert no server. Of 70,000 questions, 19 found a receipt missing. The chronicle explained 18. Without that check they would have counted.

The last, in seed 327, was a disk that lied about its syncs twice within a second, in runs that no chronicle recorded. Each start skips two batches, so the count seemed whole again. That is one finding, and a refusal takes two.
Within the fault budget the first store has copied its peers' receipts before the second fails. So a refusal needs two such hidden losses, the first of a write that no other store took, while the mount hears nothing from the second.
We have not seen that, and have not ruled it out. It would give `EIO` until the next mount. To count a store only once it has caught up would narrow it further, and was not built.

## Every answer lends

At first only pongs lent. A mount that slept within a ping's gap of the first write that a revert undid, 0.7 s, had borrowed nothing newer than the snapshot.
That was the known issue `reader-misses-a-revert`. The counts of batches had the same gap after a plain restore of disks.

| Option | Verdict |
|---|---|
| Six receipts in every grant, lease and forwarded answer | About 170 bytes in each, and each new kind of answer must remember to carry them. A notice shows a size too |
| **One message, `Progress`, ahead of any answer, if it has changed since that connection had it** | Chosen. It is added where a server or a home empties its outbox, so it comes once for a packet, and never in a quiet set. A forwarded answer loses its six counts |

A home passes on what each store has last told it. That may be older than the client's own news, or come from a stint that the client has not been shown.
So each receipt now comes with its stint and its count, the server says which ones it lacks, and the chronicle is asked about each by itself.

**The author could raise the receipt again.** We had argued that it never does, since it refuses a set that has lost its write. That holds only if it has had the answer.
One that has not will retry, or fail the call and use the lane for its next write. With pongs that was hidden by the three other writers that a mount had borrowed from.
To lend more receipts only makes it rarer, and to lend acknowledged ones misses the write that the reader has just seen.
So a write that is retried in a later session takes its receipt from a new lane, and the lane of a write with no answer is retired. A receipt that comes a second time is not lent.

## What stays

A client keeps 512 lanes retired, and then uses the oldest again. So an author hides its receipt after 512 more writes that each went unanswered across a lost session, all while the reader sleeps.
Each retired lane costs a row in each store. Writes that leave no receipt, such as garbage collection's, are covered only by the counts.

**Tests.** `a_client_that_has_slept_since_its_one_read_notices_reverted_servers`, `a_writer_that_has_had_no_answer_hides_no_revert_from_a_reader`,
`a_client_that_has_only_read_notices_reverted_servers_that_have_restarted`, `a_client_that_has_only_read_goes_on_after_any_losses_that_come_in_turn`
and `a_client_goes_on_after_disks_are_replaced_that_alone_had_the_receipts_that_it_has_borrowed`.
