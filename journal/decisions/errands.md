# A crowded directory's home drives its changes

Status: current.

[The design](../../docs/design/transactions.md#errands) has the rules. They replace the queue of places that a directory kept in its log.

## The problem

At the studio's peak, changes of names were the worst served of all calls. Each mount drove its own transaction, so every intent stood for a round trip to a machine that might be starved.
A replace of a popular name took a place, which was an intent in the directory's state. Every log entry carried all the places, and each vote searched them. So a longer queue made each step slower, and lengthened itself.

## The options

| Option | For | Against |
|---|---|---|
| The home lays an intent on the anchor, the files follow, and the anchor finishes by a deferred write | One sync for a create or an unlink. A rough patch took 2,050 replaces a second, against 555 | Intents as items, rolling forward after a death, chains of intents that depend on each other, and closes: all new, and all needed for safety. A snapshot could not judge an intent by one inode |
| The anchor changes at once, and the files are edited afterwards with no intent | One entry for each file | In a batch, a later victim can show no links before an earlier one does. No order of the calls explains that |
| **The same transaction, driven by the home.** The anchor decides alone, under the request's id. The queue is in memory | The reply cache gives exactly once. The anchor has no intent, and one entry. Finishing is unchanged | Two syncs in series for a create or an unlink |

We chose the third. The other two were turned down on paper.

## Why not every change

We first sent every change to the home. But an uncontended rename costs the same five entries whoever drives it, and entries are five sixths of its messages. An errand then only moves work from the mount to the servers.
A create in turn with others got slower in the simulator, by its second sync. That version also failed two tests of reverts, which stage their moves by watching the mount, and the rest of the suite was not run on it.
So a mount drives until it loses a race in the directory. One line in `transaction::make` holds that choice.

**This does not cut the peak's entries by much.** Nine of its renames in ten move a job between two quiet directories. Those cost a vote on the source, the file and the anchor, and two resolves, of which rule 14 lets none wait across sets.

## What the model found

- The oldest call could stand behind a younger one that a third outranked, while it outranked the third itself. All three failed for ever. So a call takes only three places.
- To fall back on holds at once would let them refuse the line, whose calls would then hold too. So the fallback is a turn that stops the line in memory, and costs those who wait nothing.

A reader added that a dead home leaves intents for hundreds of mounts, which must not cost each of them a second. An intent now names its home.

## What stayed

Ranks order sources and directory moves. Holds protect a source that others keep replacing. Rehearsals stay since stamps show that the names stood between two lookups, but not that the directory's mode did.
A source's intents are still in its state, so its entries grow with the attempts under way. Only the limit of 256 bounds that.
The crate has grown, where it was meant to shrink.
