# The model of errands, and a livelock that it found

Before a directory's home was made to run changes of names, [the model of transactions](model-check.md#the-model-of-transactions-in-detail) was rewritten for that design.
Its durable places went. It gained errands, the close of a request whose home is lost, a queue in each home's memory, rival homes, and the death of a home with all its errands.
Mounts that run their own calls, as eager holders do, read leases, exchanges, `rmdir` and directory moves are in the same model, and are set against the errands.

## What it found

**The design as first written could fail three renames for ever, with no fault.** They are `Q/a` to `P/b`, `P/b` to `Q/b`, and `Q/b` to `P/b`, from the youngest to the oldest.

1. The oldest holds `Q/b`, and has its place behind the youngest.
2. The middle one holds `P/b`. It meets the oldest's intent on `Q/b`, and gives way.
3. The youngest meets the middle one's intent on `P/b` before that has gone, and gives way.
4. The oldest's forecast rested on the youngest, so it fails too. All begin again.

Ranks promise that the oldest call wins, and a place ties its fate to a younger one's. A second case needs only one slow client: while the first place's vote waits for an
intent on its source, the next is outdated, queues again behind the same place, and spins.

| Rule | What the model said |
|---|---|
| A call that has lost its place waits until those ahead of it have gone | Ends the spin, and not the livelock |
| The places behind a failed one are dropped | Was in the design, and ends neither |
| A call takes only a few places, and then goes without | Ends both, and the two rules above are no longer needed for progress |

**Reading the design beside the model found a wait,** which a model without time cannot show. A mount sends a lost resolve again, but a dead home cannot. So each death of a home
would leave intents that hold names up for a second more than the change of home takes. An intent therefore names the server that drives it.

## The planted flaws

| Flaw | What breaks |
|---|---|
| The deciding vote runs under the home's own id | A rename is made, and then reports `ENOENT` |
| A request in doubt is run again | The same |
| A close that finds no reply caches nothing | A create is made twice, around an unlink |
| The mount heeds an errand that it has closed | It reports an error for a call that is made |
| The deadline is ignored | A call takes effect after it has failed |
| A home drops its intents while its deciding vote is in doubt | A name leads to a file that does not count it |
| A place is taken before the source has voted | Deadlock |
| An errand waits for the outcome of the one ahead | Deadlock |
| An errand with a useless forecast keeps its intents until the queue is empty | Deadlock |
| A link ranks like any call | Deadlock |
| An errand queues for ever | Livelock |
| The deciding vote trusts the forecast | A rename of a name that has gone succeeds |

| Search | Scenarios | States |
|---|---|---|
| Two calls, each an errand or its mount's own, with no fault, a death, or timeouts | 5,819 | 1.8 million |
| Three calls on a popular name, with no fault or a death | 2,000 | 5.1 million |
| A close after a death beside another errand, or alone among the other faults | 1,256 | 1.1 million |

These counts are from before an errand that is alone on its name guessed its victim. The larger searches of `sixfold-model` are from afterwards, and hold.

| Larger search | Scenarios | States |
|---|---|---|
| Three calls, each an errand or its mount's own, on files and on directories | 78,812 | 72 million |
| A close among timeouts, beside any other call | 2,312 | 119 million |

The model leaves file locks, marks and the pruning of replies to the simulator. `sixfold-sim --runs crowds` was written for that, and the protocol before errands passed its first 600 seeds.

## A line that repairs itself

The model now has [places that are kept](../decisions/lines.md). That ends the livelock above with no limit on places, since the number ahead of the oldest call only falls.

| New flaw | What breaks |
|---|---|
| The errands behind one that fails lose their places | The livelock above |
| An errand stays behind one whose vote is waiting at the directory | Livelock |
| An errand keeps the first place however often it is outdated | Livelock, if its own source has gone |
