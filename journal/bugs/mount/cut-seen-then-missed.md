# A truncation that is under way can be seen on one machine, and then missed on another

**Open,** and made five times rarer. It can still fail `so_is_every_history_of_mapped_stores_copies_and_asynchronous_calls` now and then, and has no test of its own.

**Found by** that test, in one whole check of four, on overloaded cores (seed 6, trial 11). Mount 1's `ftruncate` to nothing lasted from 1,178 to 1,345 ms.
On mount 0, an `open` and a `sendfile` gave no bytes by 1,279 ms. On mount 1, four such pairs that began after that sent the old byte from a cached page. Nothing was old once the call had returned.

## The cause, as far as we know it

Each kernel takes a smaller size at its own moment, and the truncating one only when its call returns. `sendfile` asks nothing if the size is zero, or if the page is cached.
An `open` used to ask the leader, which answers only after the commit. Since [opens of a followed file send nothing](../../decisions/hot-files.md), nothing orders such a pair.

## What we changed

An `open` asks the leader again while the file is in a truncation's turn. To count the effect, one process emptied and refilled a file of one byte. One on each of three mounts kept it open,
and in a loop opened it again and sent it. A round was wrong if a pair that began after another had sent nothing still sent the byte.

| Build | Cores | Rounds | Wrong |
|---|---|---|---|
| 70717ab7 | Ten clusters on eight | 1,288 | 39 |
| With the change, a debug build | The same, at the same time | 1,260 | 7 |
| a4ad545f | Shared with other work | 545 | 1 |
| b0e84e99; 70717ab7 | The same | 433; 559 | 0; 0 |

So it is older than the latest changes, and we cannot say whether b0e84e99 has it. Pausing the third mount for 15 ms at a time did not bring it out.

## Next

1. Trace the seven. The change covers only the `open`'s check of permissions, and only a turn of which the mount has heard.
2. Try `sendfile` through a file that stays open, on overloaded cores. By the cause above it is open to this too, and no `open` can help it. On idle cores 552 rounds showed nothing.
3. A cure for both would drop every mount's pages in the holding phase, and serve none until the commit. That needs the model first.
