# Write-behind is a buffer above the log, under a lease in the inode

Status: current.

## The problem

Each `write` is a commit. A 2K EXR with scanline compression is 1,501 writes, and `tar` writes 10 KiB at a time. No design beats a round trip and a sync for each call while a write that returns must be durable.

## The options

| Option | Verdict |
|---|---|
| Run each write against the leader's cache, and defer its log entry | The first plan. Each call still has an id, a lane and a cached reply. Deferred changes are dropped and run again when a term ends, so an old write could land over another machine's newer one, and local reads would show what may be lost. Not built |
| Gather the bytes in the client, and commit ordinary operations of 1 MiB, under the log's lock alone | Release 0.3.0. Pieces get credit, retries and the reply cache as any write does. But [a cut of a second](../bugs/mount/one-second-cut-hides-writes.md) lost writes |
| Keep that lock for 7 s | A lock also ends when its holder lacks a fifth server or meets a snapshot, and a restart forgets it. Not built |
| **The same buffer, with its holder stored in the inode** | Built. We had turned it down for its recalls, lapses and contests. As an exclusive [page lease](page-leases.md) with one more flag it has those already, and the lock's recall serves as its own |

## What the lease costs

Each run costs two more log entries, and its first early write waits for one of them.

We timed small writes through a mount, alternately, in debug builds on four cores of a machine whose load average was 100 to 310. The runs differ by more than the builds do, so they show only that no cost is large. A third run with the lease ran out of time under that load.

| Medians | Without the lease | With it |
|---|---|---|
| A write of 1,000 bytes, among 60,000 | 231, 258, 186 µs | 217, 285 µs |
| A file of 1,500 writes of 4,000 bytes | 727, 656, 424 ms | 381, 979 ms |
| A file of 20 writes | 11, 11, 46 ms | 8, 56 ms |
| Another machine's `stat` of unsaved writes | 11, 9, 13 ms | 4, 11 ms |

The lease could ride on the first and the last piece. But the repeat of a last piece that has landed could then meet a rival's lease, and be taken for a loss. So it has entries of its own, and no `close` waits for the second.

## Why a count

Four pieces are in flight, and the log does not keep them in order: a small one needs no credit and overtakes a large one, and one that lacks a stripe waits for a fetch. After a lost lock they go to the home one by one.
So each names its lease and its number, and the file stores the last. That gives the order and the proof that nobody else has written, and shows a repeat for what it is.

- The file's `revision` would not do. A rival's write would raise it by one, and so stand in for a lost piece, and the piece after that would land.
- The lease's token would not do either. A `stat` ends a lapsed lease, and should not cost the writes of a machine that comes back.
- A change by the writer's own machine leaves the count alone. Such a call has begun before the run, and so may be ordered before it. If it cleared the count, a truncation that had waited at a gate would cost a false `EIO`.

## Wrong guesses

- **"An error sticks until it is reported" is too weak.** A child that exits closes its copy of the descriptor, and would take the report. The writer would then go on behind a gap. So a loss lasts as long as the open file.
- **Keeping the lock on a recall is not enough.** A leader whose entry stalls gives up the lock and takes it afresh, and a reader gets in between. One failed server can cause that. A run now recovers within its term.
- **That recovery gave two contents one stripe version,** which is a term and a number, with no epoch. It used the numbers of dropped entries again. A review found this, and no random fault had. It now skips them, and a staged stall checks both rules.
- **The mount's own notices lower its kernel's size.** A file that is open with `O_RDWR` hears of each of its own commits, with a size that later writes have long passed. Such a notice now has the end of the unsaved writes.

- **A file that is open with `O_RDWR` never got its lock.** A home advises none while writes need notices, and such a file's own growth does. The first tests of visibility passed only because every write was strict. The advice now comes if the writer is the only holder.
- **A piece that is refused at once must rest before its next try.** The rest first grew from nothing, and the simulator's full disk never let time pass.
- **We first let a read pass the lease after 7 s of a set's outage.** That hid the writes of a live machine. It now [asks the servers](../bugs/mount/reads-pass-unsaved-stores.md) about the holder.

## A file that leaves its tree

A review objected that a file keeps the policy when it is moved, and that a tree's owner sets it for other users' new files there. Both stay, as for a default access list, and the manual says so.
To drop the policy at a move would take a walk of a moved folder, which cannot be atomic. To ask the ancestors at each write would end the policy of a single file. Either way only a machine's death now costs a write.

## What it does not gain

`close` saves, so a file of one write costs what it did. Unpacking a tree of small files is bound by creates.
The lock comes on the home's usual advice, after about eight writes. Taking it at once would make a hot file in such a tree pass from mount to mount.

A snapshot has a prefix, as after a power cut. To have every write that has returned, the cut would have to wait for every mount, which it was built not to do.

[The figures](../experiments/everyday.md) are with those of the other changes.
