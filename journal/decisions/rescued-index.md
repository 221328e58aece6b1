# A damaged index is rescued by buckets

Status: current.

## The problem

One rotten block of the index set the whole store aside. At 50 TB that is a day's rebuild, for 4 KiB. And nothing is freed on drives beside a damaged store, so they would have had to hold everything twice.

## The choice

The index sorts inodes, items and spans by bucket, of which there are 4,096. A store that has found damage reads each bucket, and copies those that it can read whole into a new index. So each inode is as it was, or as on an empty disk. Both are states that healing already knows.

| Option | Why not |
|---|---|
| The library's own salvage, which skips the block | An older row shows through where the block had a newer one or a deletion. An inode could then be whole by its row, and have old spans |
| Delete the range in place | A compaction still has to read the block |
| Leave out single inodes | The keys in the block are what cannot be read |
| Parity for each block, which the library offers | It changes the format of every file, and does not help with a lost sector |

**What sums up the rows must be counted again:** the counts, the projects' use, and each segment's live bytes, or a drive could never be called drained. **And replay must leave those buckets out,** or the WAL's entries would build on nothing. The new mark lists them until the first checkpoint.

The superblock says that the store has lost data before the two indexes change places, in one rename. The old one is kept.

## What it gains and costs

In `a_rotten_block_of_the_index_costs_under_a_hundredth_...`, a flipped bit costs under 1% of 20,000 inodes, where it cost all. The simulator's index is never damaged in part, so only tests on real folders cover this.

The fragments of the lost buckets keep their room, on flash for good and on a drive until their segment goes. A store that has lost data reads all its fragments, one step at a time, and `heal` waits for that although the store votes again.
A block of one of the newest runs has rows of many kinds, and usually some that belong to no bucket. The store is then set aside as before, but those runs are a small part of a large index.

**Not built:** a new flash does not adopt the pieces on its drives, so losing it still costs the whole server. That needs a list of pieces beside each segment.
