# The heap: addresses that are never used twice

Status: current.

One server's disk.

Cells need a place on disk. Bulk data should be written once, a small file should not cost a local inode, space must
come back, and nothing in memory may grow with 50 TB. Timings are from `crates/store/examples/measure.rs`, on a
32-core virtual machine with ext4 that was busy with builds.

## Options

We built only the last; the others fell on paper.

- **A local file for each inode.** It costs an inode and a block for each small file, a checkpoint must sync every
  file that it touched, and pending bulk cells need a second home.
- **Small cells inside the table.** Simple, but one bad cell would be a damaged table, and a log that grew by small
  appends would be rewritten by every compaction.
- **One big file with a free list.** The list grows with fragmentation, must be rebuilt or kept atomically, and a
  mistake in it overwrites live data.
- **Append for ever, and punch holes.** The allocator is one number, and the host file system keeps the free list.
  After a crash, whatever lies past the last checkpoint and is not named by the log is dead.

A write never looks at what it replaces. The checkpoint does, in the background, so deleting a huge file does not
pause the server. Checksums lie beside their cells and not in the table, where they would come to 200 GB at 50 TB.
Trailing zeros are trimmed, so a file of 100 bytes takes 104 bytes or 4 of a server's heap, not 1,028.

## Bulk

Twelve stores on one disk, each writing 512 MiB in records of 256 cells, eight to a sync, took between 1.3 and
2.1 GB/s together over ten runs, at load averages of 15 to 38. `fio` with direct writes got 1.85 GB/s in the
same minutes.

Reads first showed 1.1 GB/s. We blamed the disk, and `fio` seemed to agree, with 1.3 to 2.0 GB/s. Then reads from
the page cache showed 1.2 GB/s too. The fault was in the measuring program, which started a thread for each read.
With four lasting threads a store, a first read gives 1.8 to 2.0 GB/s, which is what the disk gave `fio`, and a
second 16 to 23 GB/s. So clients' reads go through the page cache, and only the scrub goes round it. We have not
seen 3 GB/s from the disk itself on this machine.

## Blocks that are mostly dead

A block holds four cells, or dozens of small files, and is freed when the last of them dies. After ten seconds of
random 4 KiB overwrites, files with room for 64 MiB of cells took 123 MiB of heap. Rewriting whole blocks at each checkpoint
would prevent that, at the price of a read for each hot write. Instead the scrub, which reads everything anyway,
hands back small spans whose blocks are over a fifth dead, and they are logged again as a patch. After one pass
the same heap took 63 MiB. Between passes the waste stays.
