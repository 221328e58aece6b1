# The table: an LSM tree that only ever takes whole checkpoints

Status: current.

One server's disk.

A server needs one ordered map on disk, for inodes, items and the places of cells. It must hold ten million
inodes without holding them in memory, and damage to it must never look like a missing row: "I never had it"
is a vote in a takeover. Timings are from `crates/store/examples/measure.rs`, on a 32-core virtual machine with
ext4 that was busy with builds. Load averages are given; the figures are rough.

## Choosing

We chose by reading, and timed only the winner.

- `redb` was the first plan. It does not check a page when it reads one, which rules it out.
- `fjall` checks its blocks, but brings a second write-ahead log and threads of its own.
- `lsm-tree` is the tree inside `fjall`, with neither. It can take a sorted batch as a new file in one atomic
  step, which is exactly what a checkpoint is, and it compacts only when asked, which can be a job.

So the store never uses the tree's memtable. Behind the `Table` trait (get, scan, commit, compact) the simulator
has a `BTreeMap`.

## What "checksummed" did not cover

We had assumed that a library with checksums detects all damage. Its source showed three gaps.

1. It writes a checksum of its manifest, the list of its files, and never compares it. We do, before opening.
2. It allocates by a count in each file before it checks that count. One flipped bit asks for tens of
   gigabytes. Our test that flips two bits of every byte in turn *passed* without a guard, presumably because
   this machine grants such a request; a smaller one would end the process. We check the count first.
3. The manifest counts a level's runs in one byte. Every checkpoint adds a run. While ten million files were
   being made we saw uncompacted runs pile up, and wondered what happens at 256. A test of 301 commits with no
   compaction answered: the table could not be opened again. Now a commit compacts first when there are 32,
   which slows checkpoints, lengthens the log, and in the end makes `has_room` hold writers back.

The version is pinned because of these. The same byte-by-byte test guards an upgrade.

## Pauses

The store's methods run under the server's one lock, so a pause there stops every client. We made 300,000
files and timed each 100 calls of `log`, in alternating runs.

| | p99 | p99.9 | most | peak memory | load |
|---|---|---|---|---|---|
| first version | 3 ms | 23 ms | 47-48 ms | 275-305 MB | 17-19 |
| reads without the tree's lock; no search for a new inode's rows | 6-7 ms | 11-14 ms | 20-25 ms | 100 MB | 16-18 |
| and the cache thinned a few inodes at a time; checkpoints of 4,096 inodes, not 8,192 | 2 ms | 4 ms | 5-7 ms | 91-95 MB | 24-29 |

The tree holds the lock that its readers need through several syncs at each commit, so we keep a snapshot of our
own. Not searching the table for rows that a new inode cannot have let checkpoints keep up (38 in the run, where
there had been 11 to 14), which is where the memory went. We changed two things at each step and cannot say how
the gain divides.

## The price

Inode rows sort by bucket, so that a sweep's inventory is one scan. New files therefore land all over the key
space, and compaction rewrites much: filling ten million files kept one thread compacting for most of seven
minutes. Making commits wait for it raised the peak memory of that fill from 150 to 510 MiB, as layers grew
meanwhile. Deleting merged files at once, which the library puts off, took the table from 1,512 MiB, with its
backlog, to 788. A read that misses every cache blocks the server for one disk read.
