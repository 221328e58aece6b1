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
