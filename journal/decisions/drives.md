# Drives lie behind the flash

Status: current.

## The problem

A studio's server has 50 TB on a dozen spinning drives, and a store had one folder. Large writes are stored in their order of arrival, so a frame that was written beside others cost a seek for each `write`:
six drives capped at 120 requests a second gave 12 MB/s. And RAID beneath six-way coding pays for redundancy twice.

## The choice

Every write lands on flash, as before, and [a mover](../../docs/design/store.md#drives) later lays large files on the drives. No vote rests on a drive, so its loss is only damaged fragments, which the server could already leave out and rebuild.

| Option | Why not |
|---|---|
| Write straight to drives | Each call waits for seeks, frames scatter, and a lost drive loses votes |
| A store for each drive | It splits the group commit, and multiplies pings |
| Move through the WAL, as the scrub does | The bytes would be written to flash twice, and a checkpoint that overtakes a step wastes it |
| One row for a piece | Its stripes have different versions. Rows keep their keys and change only their address, so "the row is still the same" is the whole test for a race, and no lock is needed |
| The drive's number in the address | Ten bits would have to last for ever, and an old copy of the flash would give a number out twice. The segment's row names the drive instead |
| A label in a file, with the drive held open | An open drive cannot be unmounted. With the label in the folder's name, no path can lead to a wrong drive or to the bare mount point |
| Rows for what is yet to move, and for what is owed | Both follow from the spans' rows, which a search passes in the background. That costs one pass at each start |
| Add and drain by a message to the server | It would need a role and a wire form. Both are a folder or a file on the drive, which only that machine's administrator can make |
| `heal` ends the wait for a missing drive | `status` asks for the same pass, so looking would have begun a rebuild. Adding a drive ends it instead |

**Freeing is the dangerous part.** To a store that is empty or old, the right store's segments look like leftovers of a crash. The first rule was to free nothing until the peers had shown the store intact, but for a rebuild with no other room.
That was both too lax and too strict, and [warrants](warrants.md) have replaced it.

**A hang is judged by the longest running call,** and not by the time since the last answer. A drive that hangs still answers from the kernel's caches, and a drive that is only busy must still be read.

## What shows it

- In `files_that_were_written_side_by_side_...`, two files are written in turns of 128 KiB. With pieces of 256 KiB, one is then read in at most 17 requests, where its writes had been 128.
- The store's random test runs each seed with two drives too, under power cuts, and demands all their room back.
- `sixfold-sim --runs drives` hangs, kills, fills, unmounts, drains, loses and rolls back drives among its other faults.

[The entry on rebuilds](rebuilds.md) has the first speeds, and [what is left](../unfinished/drives.md) the next steps.

## What it costs

Large data is written twice. A kept copy stops all freeing on the drives, also of files that are newer than it. A drive that comes back as an old copy keeps the blocks that had been freed since, until their whole segment dies or it is drained.
