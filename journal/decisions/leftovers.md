# A checkpoint notes what it has not finished, and reads look past that

Status: current.

## The problem

There were two checkpoints. The plain one deleted 100,000 rows, and carried the rest in its mark. The one for inodes with kept versions had no bound, since a newer layer
might have taken what belonged to an older one. With the schedule on, that was the usual one. It [took all memory, or all of a disk](../bugs/room/deleting-under-a-snapshot.md).

## The options

| Option | Outcome |
|---|---|
| Pace the sweep and the collection of orphans by stripes | Not built alone. One file can have any number of rows, and a truncation needs neither |
| Several commits in one checkpoint | Not built. A restart would replay the WAL over an index that is partly ahead of it, and keeping a version is not idempotent |
| Carry all of an inode's later stages in the mark | Not built. The mark would grow with each write meanwhile, and have spans that neither the scrub nor a rescue sees |
| **A leftover for each inode** | Chosen |

A leftover has the holes that the head still has rows under, each with the layer that is to get them, and the dropped layers that still have rows. Three rules make that enough.

1. A write first works off the leftover within its own stripes or at its own key. That is bounded by the write.
2. A layer that is begun later has no row within such a hole. So older versions read the head as it lies, and newer ones hide the hole.
3. Dropped layers go first, the oldest first. They count for reads until they are empty.

The plain checkpoint is the case in which no hole has an heir. A deletion no longer gives a layer a row for each gap of a sparse file, which halves its rows.

## What needed care

- An heir's own rows spend the budget too. One hole in a dropped layer can lie over a million of them.
- An erased inode forgets how many layers it has made, while the rows of its dropped ones may remain.
- Each changed inode has four rows free of charge, or a tree of small files would become as many leftovers.
- Moving a row takes room until a purge. So the budget follows the free room, and on a full disk checkpoints take turns with compactions.

## The price

- A leftover takes about 200 bytes of memory. The sweep waits while there are 16,384. Deletions do not, so removing a million large files at once may take 200 MB for a while.
- The items of a directory's stale copy go in one commit, if a repair gives it new ones first. That was so before.
- What a snapshot holds alone is understated until the leftovers are gone.
