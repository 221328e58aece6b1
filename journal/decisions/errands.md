# A crowded directory's home drives its changes

Status: current. [A later entry](lines.md) replaces its line, and its choice of which changes are errands.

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

- The oldest call could stand behind a younger one that a third outranked, while it outranked the third itself. All three failed for ever. So a call takes only so many places.
- To fall back on holds at once would let them refuse the line, whose calls would then hold too. So the fallback is a turn that stops the line in memory, and costs those who wait nothing.

A reader added that a dead home leaves intents for hundreds of mounts, which must not cost each of them a second. An intent now names its home.

## Figures

All are from the simulator, with debug builds, one seed each, and servers that take no time over a message. So they cannot show the cost of a long queue, which was the point. Nothing was timed on real processes.
Each mount creates a draft and renames it over one name.

| Network | Load | Places in the log | Errands |
|---|---|---|---|
| Up to 2 ms each way, and one message in 100 ten times that | 40 mounts, replaces a second | 500 | 456 |
| | The slowest lookup meanwhile | 23 ms | 11 ms |
| | 600 programs | 3,838 | 914, with room for 64 |
| | 40 turns at one lock file | 573 ms | 890 ms |
| A steady round trip of 2 ms | 40 mounts | not run | 932 |
| | The slowest lookup | not run | 6 ms |
| | 100 mounts, just after they have started together | not run | 92 |
| | 600 programs, the same | not run | 1,596, and the slowest took 1 s |
| | 40 turns at one lock file | not run | 520 ms |

The first four rows had every change as an errand. **So no gain in throughput has been shown.** On that network a slow message holds up all that follow it on a connection, and errands put all the traffic on a few. The room was then doubled.

We think that the stall at the start comes from the mounts' first tries, which are their own. Each that wins voids the line, and after three of those all its calls ran one at a time.
So a call that falls with its line now has twelve places, and a failure spares the places ahead of it. That change has not been run.

## What stayed

Ranks order sources and directory moves. Holds protect a source that others keep replacing. Rehearsals stay since stamps show that the names stood between two lookups, but not that the directory's mode did.
A source's intents are still in its state, so its entries grow with the attempts under way. Only the limit of 256 bounds that.
The crate has grown, where it was meant to shrink.
