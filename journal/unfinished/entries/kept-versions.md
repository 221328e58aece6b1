# Kept versions are undo layers in the store

Status: not landed.

## The problem

A snapshot needs old versions of inodes on all six servers. They must share unchanged data, heal, and free their room on a full set, and the live version must be no slower.

## The options

| Option | Outcome |
|---|---|
| A shadow inode for each kept version | Not built. Repair would come free, but ids have no bits to spare, and shared spans would need counts of references |
| The leader copies what it overwrites | Not built. A write would first have to read, and a mount could alter a snapshot |
| Forward layers: new writes go on top of the frozen version | Not built. Every live read would look through all the layers |
| **Undo layers: what is hidden moves to the newest layer** | Chosen. The head's rows are as they were. Only the checkpoint, and only for an inode with kept versions, does more |

A row that moves keeps its address and its checksum, so no data is copied and the segments' accounts do not change. A version is dropped by moving its rows to
the layer before, as far as that has none of its own. What is left over is exactly what the version held alone, which is how `snapshot list` counts it.

A server keeps a version whenever an entry begins an era, unless it knows all the eras in between to be dead. The model shows why it cannot keep only for cuts that it has heard of: the sixth server has heard of none.

Replies and file locks are items, and change with nearly every write. They mean nothing in a snapshot, so they are not kept.

## Healing

A repair that copied each version whole would multiply the room that a replaced server needs. So it goes through the versions from the oldest, with the existing copier, which takes only
stripes whose versions differ. It keeps each in turn, and the layers come out as on the peers. A deleted inode stays in the inventory while it has kept versions, or a new disk would never hear of it.

## The schedule

Thinning counts hours, days and weeks that have a snapshot, and not ages. By age, a clock that leaps a year ahead would delete every snapshot.

## What is left

- One checkpoint moves all the rows of an inode that is deleted or loses a version. For a file of millions of small extents that is a long checkpoint.
- Repacking moves only the head's spans. A segment that kept spans hold on to has holes punched in it, but is not emptied.
- A set counts a file that is being deleted as room to come, even if a snapshot will keep it. A writer then waits a little before it gets `ENOSPC`.
- When a backup's folders are from different moments, a folder that is behind gets the head alone. Its kept versions are read from the other four, or give `EIO`.
