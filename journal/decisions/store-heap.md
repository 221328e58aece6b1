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

## Room in detail

As of 01f28ed8.

Fragments take 0.4% more than their bytes, and each run has a row of a few dozen bytes. Each write to the extent store ends on a
whole block, which adds up to an eighth to a file written 128 KiB at a time, and 2% at 1 MiB. Space comes back a checkpoint
after its data is overwritten or deleted. Where small live fragments share blocks with dead ones, it comes back after the
scrub's next pass; until then a file under random small overwrites can take twice its usual room. A store with less than a
sixteenth of its disk free does not wait for the scrub, and compacts at once. It moves those small fragments, and everything in any 128 KiB of
the extent store that has more than 8 KiB dead in partly used blocks.

A server with no room tells its clients whether it is still reclaiming space: whether a checkpoint, a punched hole or compaction may yet
free something, or a file, a name or an attribute has been deleted in the last few seconds. A write or a create then waits, for up to 30 s. It gets
`ENOSPC` only when nothing is left to free, [with small exceptions](../bugs/room/reclaiming.md#what-is-left).

The last 1 GiB of the disk, or an eighth of a small one, is a reserve for recoveries, deletions and checkpoints. Names, file locks and changes within one stripe that free nothing may use
its first quarter, so that a full set's directories can still take files that go to another set. After that they get `ENOSPC` too. Another
program can use the reserve up, and so can writes that go on because the other five disks have room. The server then tells its clients that it is **exhausted**, and takes no log entry.
If the set cannot do without it, every change is refused before it runs, and gets `ENOSPC` after a wait of up to 5 s, or 30 s while space is being reclaimed. Only an unlock is tried all the same, since one that fails puts the whole lock in doubt. Nothing is lost, but a stopped server cannot start until there
is some room.

A deleted row leaves a marker in the index, and keeps its room. When a sixteenth of the index's rows or bytes are deleted, a **purge** rewrites it without them, in the
background. That needs room for the rows that stay. So the index counts twice against the disk, beyond a quarter of the reserve, and a full volume can always
be purged. On a disk that something else has filled, the purge goes in slices, and punches each out of the old files.

The index's library holds at most 256 MiB in a row. An inode's row has its metadata, one tail of uncommitted entries and one recovery entry, and so stays under 60 MiB however
often [recoveries fail](../bugs/log/failed-recoveries.md). A checkpoint notes at most two million freed ranges. If more wait to be punched when the server stops,
the rest keep their space. A disk with fewer than 32 free inodes counts as full.
