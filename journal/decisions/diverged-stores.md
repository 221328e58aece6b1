# When a diverged store may catch up

Status: current.

When a store that has diverged may catch up: one rule in place of three.

## The problem

A store has diverged if it lacks a generation that a peer remembers, and has one that the peer never saw. It is either a restored snapshot, which must catch up,
or the right folder after [a fork](wrong-folders.md), which must not. We had come to three cases in which it could catch up, each added for one seed, and all three needed five
intact peers. [Two more seeds](../bugs/checks/bugs-found.md#a-diverged-store-that-never-caught-up) fitted none of them, and both are within the fault budget.

- In 12659 only one server ever loses data. Its disk is restored twice, and the whole set restarts in between.
- In 93516 a disk goes back while the only peer that could tell is cut off. The store finishes an anti-entropy pass, so it is repaired, and it takes writes. Only then does a second
  disk go back. When the witness returns, both stores count as having lost data.

## Options

| Option | Verdict |
|---|---|
| A fourth case: three intact peers have voted with the store | Healed 93516, but after a fork it could overwrite a right folder. |
| Treat it like an old store at once | After a fork, the first right folder to return makes a read quorum with the lagging server and two newer ones. The laggard's old contents have the highest epoch there. |
| Decide by the data: catch up wherever the store holds nothing that its peers lack, and keep the rest aside | A version does not name its ancestors. Once the peers have written again, a version that they built on looks just like one that they lost. So nearly all that is behind would be kept aside, which takes a second replica of an inode on one store. Where the data can tell, repair already refuses to overwrite, or uses the quarantine. Not built. |
| Set the whole store aside, and rebuild an empty one | Destroys nothing at first. But in 93516 the diverged store has one of only four copies of the latest writes. Not built. |
| Count how many stores can have been on wrong folders | **Built.** |

A fork needs a quorum of four without a committed write. Only one of the four can have missed that write by being down, so three had wrong folders. Each of those is afterwards old, diverged or rebuilt.
So a diverged store is treated like an old one when all five peers are in reach, at most one of them has lost data, and three intact ones have not been rebuilt since it knew them.
Two rebuilt peers are allowed, since two of the three others hold any committed write, and a store cannot finish a pass without copying it. A store follows a peer's rebuild only once it
is vouched for itself, or a right folder would adopt rebuilt peers just before it heard that it had diverged.

## A wrong guess

That rule healed both seeds, and we took it for enough. A script that repeats 93516 under load still failed in 1 run of 40. An entry was in flight when the second disk went back, and had reached three servers. The
diverged store could not finish a pass until that entry was settled, and no recovery could settle it while two stores did not vote and the witness was behind.

But the store had finished a pass already, and its disk had gone back before that run. So any pass of the present run now ends a loss from an earlier run, if three of its witnesses have stayed intact and have not restarted. Without that condition,
four old folders that had compared themselves with each other could pass for repaired when two of them were swapped for the right ones. Only unit tests guard that condition: planted as a bug, its
absence failed no seed in two minutes. The first rule has a planted bug, which seed 6 catches. 1,200 runs of the script pass.

## The price

12659 cannot be told from five disks that all go back by under half a second, after which one right folder returns alone. That is the first [stated limit](../../docs/limits.md#disks-that-go-back-unnoticed), and the old cases did keep such a folder
untouched. Now it catches up, and loses those last writes on every inode that the peers have recovered or written since. The same goes for two folders. Three or more that return together still stop the set.

## What is left

These are within the fault budget, and still stop for an operator, because they look just like faults beyond it. Nothing is overwritten.

- One store is restored to a diverged copy that is older than the rebuilds of three of its peers.
- Three disks go back one after another, each unnoticed and each repaired, while their only witness is away.

Both are `sound-set-needs-operator`. The chronicle could clear the first if no three peers have restarted together since the copy. If they have, they may have gone back then, and a rebuild has ended the histories that would show it.
A stint would have to record the generation from which it resumed. That is not built.
