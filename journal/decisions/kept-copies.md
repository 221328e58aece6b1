# A salvage keeps a copy of each store, and has no undo of its own

Status: current.

## The problem

A salvage kept what it replaced inside the store: files in quarantine, versions in asides, and notes of the inodes that a store had lacked.
A second salvage [put those back](putting-back.md). Each rule was right for the case that it was written for. A search on real processes then found five new ways to lose data:

| What happened | Why |
|---|---|
| Taking a salvage back undid a synced write | An aside with prepared entries was erased, since only committed versions were compared |
| A file that five stores had whole was unreadable for good | No aside was made if one kept store had the same version |
| An unrelated `--keep`, much later, brought back an old top directory | Asides waited for ever |
| Four old folders and two new left neither version of a file | Kept stores set nothing aside |
| A "yes" to `--give-up` erased a salvage that had run since the question | The quarantine and the undo were one thing |

Beyond 5,000 inodes nothing was noted at all. And a full disk erased `sixfold-damaged.N` unasked, though it could have the last fragments.

## The options

| Option | Outcome |
|---|---|
| Mend each case | Not built. The rules must foresee all that a salvage can destroy, and three rounds of mending had not |
| Salvage offline, into new folders | Not built. It needs twice the disks. Checking 800,000 files takes 66 s, so 100 million would stop all sets for hours |
| Tell operators to copy the folders | The manual did. A copy of 50 TB takes days, and needs a second disk |
| Close the store, copy it thinly, and start the server afresh | The prototype. It ended all five losses. But a server without room ended, and the command could not tell a slow copy from a dead server. The restart also voided the confirmed plan, which names the servers' runs |
| **Pause the store's jobs, and copy it thinly** | Chosen. A store whose jobs have all returned is as a crash leaves it, which it must outlast anyway. The server goes on answering, and the plan stays good |

No address is written twice, so hard links to the segments are a copy, provided that nothing is punched out of them. The index took 0.25% of the fragments' room, for large files.

## What needed care

- **The last segment.** A running store appends to it, so a link would change. The store begins a new segment, and really copies any to which a waiting job may still write.
- **Commits that nobody waits for** can stay in memory, and a salvage can use them. So the pause begins with one more WAL batch.
- **Six copies must belong together.** A copy takes milliseconds in a small set. A store that went on at once could tell a slower peer of a
  later generation, and its own copy would then count as old. Each pauses for at least a second. Two rounds of requests would be exact, but a command that died between them would leave a set paused.
- **Postponed punches** are in a file for each segment. The checkpoint's mark is one row, and cannot hold a month's. Rows of their own would need a
  second writer of the index, and room on a full disk. Each entry has a checksum, since a wrong one would free live data.
- **Forgotten copies.** We first erased only what the salvage wrote off. An old disk that had forgotten a large file a moment before then stayed full for ever,
  since nothing may be given up during a salvage. So the last step erases those too.
- **Noticing a removal.** A store that has other stores beside it lists its folder each second, and goes through the lists only when the names change. Looking at each shared segment would be 200,000 calls.

## The price

- Deleting data from before the salvage frees no room until the copy is removed. `status` says so, and an alert after a day.
- A set takes no write while it is copied, nor while a compaction that is under way ends. We guess some minutes for a 50 TB disk, and have not measured it.
- Taking back needs a stop of the set and a command on six machines.
- Blocks that die while the disk is too full for their list keep their room: `unlisted-blocks-keep-their-room`.
- The asides of a salvage by 0.2.0 are no longer put back. They count as quarantine.
- A rebuild beside a `sixfold-damaged.N` on a disk that is over half full waits for an operator.
