# What files that live for seconds cost a store

Status: not landed.

## The problem

On the set with the farm's busy directories, the index was the largest single cost of a server: 0.8 of a core, with a patched build that served the whole peak. Most rows there live for seconds.

We profiled 12 servers under `bench peak --without-fuse`, on one busy machine. At 9,000 operations a second the `disk` threads took 50 of 1,190 µs an operation, and the `sync` threads 275. At 14,000, with the whole library, the `disk` threads took 88 µs:

| Of the `disk` threads' time | |
|---|---|
| Going to sleep, waking, and running the server when a job has ended | 36% |
| Reading inodes' rows, of cold files and of new ones that have none | 18% |
| Clients' reads of fragments and items | 16% |
| The scrub, which is the same at any load | 15% |
| Checkpoints | 10% |

**So our first guess was wrong for this build:** checkpoints were under 1% of a server, and not a quarter. They grow with the files that are made, though, and that machine could not reach the peak's rate.
So `measure FOLDER brief 5` drives one store alone through a minute of the peak: 2,000 files a second that live half a second, beside 6,000 writes to hot files.

## The changes

Each row adds one change to those above it. These are processor seconds for that minute, from three runs side by side on a busy machine, in the optimized debug build and with the store in memory.

| | Background jobs | Under the server's mutex | New files that wait for the index |
|---|---|---|---|
| Before | 4.26, 4.27, 4.61 | 3.31, 3.39, 3.59 | 120,000 |
| A store knows which numbers are unused | 4.44, 4.56, 4.73 | 3.17, 3.31, 3.33 | **0** |
| Erasing a tombstone does not clear it again | **2.64, 2.65, 2.89** | 3.03, 3.12, 3.36 | 0 |
| A young tombstone has no row | **1.82, 1.85, 1.96** | 3.22, 3.23, 3.29 | 0 |
| A commit looks up only a sample of the rows that it sets | **1.57, 1.61, 1.65** | 3.10, 3.27, 3.27 | 0 |
| Jobs sort the freed blocks and drop the checkpoint | 1.66, 1.76, 1.83 | 3.45, 3.60, 3.60 | 0 |
| Deltas are found by hash | **1.34, 1.34, 1.42** | **2.82, 2.85, 3.18** | 0 |

Background work fell by two thirds, from 7% of a core to 2%. A file that is made and deleted between two checkpoints now costs the index no row of its own and no search, which a test counts.

- **Unused numbers.** The first lock of a new file cost each of six servers a job, two wake-ups, two searches and a packet of its own. The trial shows only the searches. A highest number would not do, since 600 clients count through
  blocks of their own. So the store keeps the used numbers as at most 4,096 ranges, in its mark. Failed creates leave short gaps, which are closed first, or they would crowd out the clients' blocks.
  Of the simulator's runs, only those with drives use the ranges. The others still send every new inode through a job: that is the path with more races, and their staged tests lean on its timing.
- **Clearing twice.** The deletion clears an inode's items and spans, and the erasure did so again, with two scans that found nothing. That was the largest cost, and we had not expected it.
- **Young tombstones.** Erasing them before any checkpoint would gain nothing at the peak, where checkpoints come about as often as the grace period ends. So for up to eight checkpoints they are saved in the mark, which is one row.
  That costs up to 2 MB a checkpoint, and the memory of 32,768 tombstones. It leaves no markers, which bring purges on.
- **The longest hold of the mutex** was 14 to 16 ms, and moving work to jobs did not change it: **a wrong guess.** It is the loop that takes 16,384 changed inodes for a checkpoint, and its misses of the processor's cache.
  With the rows worked out beforehand and the searches in a loop of their own, it went from 18 to 20 ms to 10 to 13 ms in one later comparison. It is still far too long.

## What we left

| Idea | Why not |
|---|---|
| Reuse the WAL's buffer; drop the `statx` before each write | 0.4% and 0.3% of a server. The `statx` is how a deleted WAL is noticed |
| `O_DSYNC` in place of `fdatasync` | The sync is 10% of a server here, nearly all in the kernel, and three requests to the disk: the data, the inode and a flush. Only a device that writes through would save any, and this one does not |
| Grow the WAL in the background | One batch in 256 grows it, on the first lap only, and a write waits for five of six servers. Not measured |
| Read small files on the server's own thread if they are cached | It would save the two wake-ups, about 2%. But the index's library cannot be told not to wait, so a miss would stop the server |
| No `Committed` record of its own | Encoding all records is 0.5%. The cost is the message, which is the leader's to save |

The syncs themselves are the store's largest cost at these rates, since each carries under three entries. They do not grow with the load: one is under way at a time.
