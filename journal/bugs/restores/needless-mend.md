# A sound set was mended, and could stop for it

**Found by** the simulator, in about one seed of 2,000, and by an independent check on real processes. There a move across sets failed in an outage, and its empty target was removed.
When the servers came back, the target's set gave `EIO` for 16 s while it checked 40,000 directories.

**Cause.** A revert to the middle of a move brings back an intent that was resolved, and its decider may have dropped the record since. Only the resolves of directories had receipts.
So whoever dropped an intent asked whether its decider *might* have forgotten it, and if so made up a debt that nobody could pay. The decider said yes in four harmless cases: it was deleted, it was unborn,
it had pruned its replies, or a late vote had been overtaken in its slot. An audit took such a debt for a revert if it came with a new connection, as it does after any outage.

| Option | Verdict |
|---|---|
| No debt if the driver knows of the abort, or the decider is unborn | Leaves every case whose mount has died |
| Mark such a debt as harmless | The set would serve on, but still walk the volume, and free no space meanwhile |
| A receipt for every far resolve | A stored reply for each far create and unlink. A deleted inode gives none, and a home could raise its own again after a revert |
| **A record goes only once the voter's set owes a receipt from after the resolve** | Chosen. A revert that brings the intent back then leaves a true debt unpaid |

**Fix.** The question and the made-up debt are gone, and so are the receipts of resolves. A driver holds a slot with a far record back until its next transaction between the same two sets, whose vote leaves such a debt anyway.
If it has begun a session with the voter's set in between, it resolves again first. Garbage collection gets its receipt from the set's counter. So does whoever finishes a move whose decider is deleted, which had rested on marks alone.

**Tests.** `a_move_that_an_outage_has_failed_has_no_sound_set_mended` and `a_late_vote_of_a_dead_mount_has_no_sound_set_mended`. The model of audits has the new rule, and three planted bugs guard its parts.
`a_set_that_is_reverted_to_the_middle_of_a_move_is_mended` now makes a change across the sets first, since the record would otherwise still be there, and the old name never show.

**What the model showed.** A revert can come between the later receipt and its debt. For a driver, that debt goes with a deciding vote, for which new sessions wait already.
Garbage collection's write has no such deadline. If it is held up for over 4.4 s just then, the old name shows until the next audit and its mend, as it did with the made-up debt.
The model used to take the resolve and its debt for one step, and now lets no session begin between the receipt and the debt.

**Cost,** by reasoning. A client keeps about one more slot for each pair of sets. A move across sets stores one reply fewer. To conclude a far record takes one more write, in the background.
