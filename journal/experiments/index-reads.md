# Reading the index without stopping the server

Requests that wait for their rows, pages that are read in jobs, and what still reads under the mutex.

## The problem

One mutex guards a replica, so whoever reads the index under it holds up every sync's acknowledgement and every pong. A request for a lock already had its row read in a job.
Reading the code showed what else did not: the row for a log entry, a commit, a promise or a fetch whose inode had left the cache; every page of items or of extents; up to 512 rows for an inspection;
2,000 for a page of an inventory; and the healer's own pages and tombstones. On a disk that seeks, one inspection of cold inodes is seconds. We have not timed it: our disks answer in microseconds.

## What we chose

- **A request waits for its row.** `replica/parked.rs` keeps it while the job runs. Later requests about that inode wait behind it, since a release must not overtake an entry.
- **A page is read as fragments already were.** The memtables' part is taken at once, and the index's part in a job. A checkpoint first completes the lookups that are older than itself, so the page is of the version
  that was named. A page can now be empty although more follows, because the job cannot go back to the memtables for the next one.
- **An inventory's rows are read in a job, and merged with the memtables afterwards.** The audit against the bucket's digest needs the state of one instant, and that is the instant of the merge.
- **Healing has its own threads.** Its reads shared four with every mount's streams.

A page's size is known only once it is read, so the limit on answers now counts for each tick and not for each batch. Otherwise jobs could read a huge item faster than the replies were dropped.

## What we did not choose

**Reading twice,** first in a job to warm the library's cache, and then under the mutex. It needs no argument about checkpoints, but it doubles the work, and promises nothing.

**Reading the index first and the memtables afterwards,** for pages too. The version may be gone by then, and a hot directory's always would be.

**Waiting for the row at the start of each repair.** The wait polls, which would add a millisecond to every inode of a rebuild, and the inventory has read that row a moment before.

## What still reads under the mutex

- A row whose job was overtaken by a checkpoint, the rows of an inventory that a checkpoint has just written, and a request beyond 64 MiB of waiting ones.
- The rows of the inodes that the server is repairing or collecting, and the row that lists an inspected inode's file locks.
- The versions of damaged fragments, just before they are replaced.

## The syncs

WAL batches and bulk fragments have had threads of their own for long, and a WAL batch does not wait for another inode's fragments. So inside the server no sync queues behind a compaction or a frame.
At the device it does. We did not try I/O priorities.
