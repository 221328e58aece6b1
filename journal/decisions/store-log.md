# The log: two files, one frame in flight

Status: current.

One server's disk.

Every small write waits for one sync of the log, so a lone record's sync is the figure that matters. Timings are
from `crates/store/examples/measure.rs`, on a 32-core virtual machine with ext4 that was busy with builds.

## A lone record

20,000 records of 2 KiB, one at a time, with checkpoints running. At a load average of 15 the median was 110 µs and
p99 449 µs. The comparison below had to be made at loads of 44 to 52; these are medians of three alternating runs.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| direct I/O, over bytes already written | 183 µs | 464 µs | 196 µs |
| through the page cache, over bytes already written | 313 µs | 399 µs | 174 µs |
| direct I/O, appending to a file that is emptied each lap | 524 µs | 424 µs | 282 µs |

The noise is as large as the effects. Appending had the worst middle run, as it should, since it must also sync
the file's length. These runs do not separate direct from buffered writes. We kept direct I/O, which the heap
needs anyway and which keeps the log out of the page cache.

Writing the whole log at creation would cost every empty store 32 MiB. Instead a frame that passes the end of its
file takes 1 MiB of zeros along. One lone sync in 256 is slower, on the first lap only, and an empty store takes
36 KiB and 11 ms to make.

With 40 records a batch on four hot files of 16 stripes, one store took 107,000 stripes a second at load 15
(20,000 at load 43). In the faster run 2.3 GB went through the log, 9.5 MB reached the heap, and 544 inode rows
were written.

## Why not a ring

A ring must stall when its head meets its tail, and cannot hold a barrier larger than itself. With two files, a
checkpoint is simply "switch files, and write what the old one had". If it is slow, the new file grows. Pending
records and promises are part of an inode's row, so nothing in an old file is ever needed again.

## Telling torn from damaged from stale

Only one frame is written at a time. Two would shorten the wait a little, but with one the rule is plain: a bad
frame with nothing after it was torn, and a bad frame with a good one after it is damage. Damage to the very last
frame looks like a tear, and is treated as one without a word.

Frames are numbered, and replay takes only the very next number. A restart checkpoints at once and goes on from a
number that follows nothing on the disk. That matters after damage, when good frames lie beyond the bad one.

## Do the tests bite?

We put twelve bugs into the store, one at a time: logging before bulk cells are synced, checkpointing before they
are, punching under a read, replaying what the table already has, and so on. Eleven were caught. Reusing frame
numbers after a restart was not, although a test was named for it: the stale frames must be in the *other* file to
do harm. `frames_in_the_other_log_file_never_continue_a_later_run` now catches it.

The random tests (jobs in any order, power cuts, torn writes, flipped bits) were run once with 30,000 seeds each,
and found nothing. The one serious bug, in [the table](store-table.md), was in a part that they do not simulate.

## The life of a write in detail

As of 01f28ed8.

1. The server hands the store a **WAL record**, such as "accept this log entry" or "this version is committed". Its effect shows at once
   in the **memtable**.
2. Large data skips the WAL. A run of 32 fragments or more, as from a write of 128 KiB, goes straight to fresh space in the **extent store**,
   and the record holds only its address. That inode's records wait until the data is synced, so that no record points at data which a crash
   could lose. Other inodes' records do not wait. To save time, the record of an ordinary log entry is synced side by side with its data, and
   the server answers when both are done. Data that arrives during one write to the extent store shares the next.
3. All the records that are ready share one **WAL batch** and one sync. Now the server may answer. The WAL bypasses the page cache; the extent store does not.
4. A **checkpoint** begins after 16 to 64 MiB of WAL, by the size of the disk, or 16,384 changed inodes, large data that amounts to a quarter of the free
   space, 2 quiet seconds, or 30 seconds in all (2 if 16 MiB of fragments have been deleted). The WAL
   continues in its other file. In the background, the superblock notes the checkpoint's number, the memtable's small fragments go to the extent store and are synced, and then
   its rows go to the **index** in one atomic commit. Nothing else writes to the index of a store that is open.
5. Blocks that the checkpoint left dead are punched out, once no read that began earlier is running.

The index is read in jobs too, [with a few exceptions](../experiments/index-reads.md). A request about an inode that is not in memory waits for its row, while the server serves others.

A restart opens the index, replays the WAL from where the index says, and checkpoints. It also adds a row that says [where the last run ended](../../docs/design/healing.md#what-clients-remember).

| | Layout | Checked by |
|---|---|---|
| WAL batch | the store's secret, checksum, number, length, WAL records; starts on a 4 KiB block | 64-bit XXH3 that includes its offset and the secret |
| fragment | checksum, then 1,024 bytes; the last fragment of a run loses its trailing zeros | 32 bits of XXH3 that include volume, server, inode, stripe and version |
| row | a [key](../../crates/store/src/format/row.rs), and a value in its [form](../../crates/store/src/format.rs) | the tree's checksums on each block and on its list of files; each bucket's digest, when it is listed |

The **secret** is 64 random bits, which each store draws once and keeps in its index. Records hold users' bytes as they were given, and without it a user could
[forge batches](../bugs/security/forged-wal-batches.md). Nothing else on the disk is found by searching for it.
