# Write-behind is a buffer above the log, and the log only keeps the lock

Status: current.

## The problem

Each `write` is a commit. A 2K EXR with scanline compression is 1,501 writes, and `tar` writes 10 KiB at a time. No design beats a round trip and a sync for each call while a write that returns must be durable.

## The options

| Option | Verdict |
|---|---|
| Run each write against the leader's cache, and defer its log entry | The first plan. Each call still has an id, a lane and a cached reply. Deferred changes are dropped and run again when a term ends, so an old write could land over another machine's newer one, and local reads would show what may be lost. Not built |
| Store the holder in the inode, like an exclusive [page lease](page-leases.md) | Outlasts the loss of the lock, so readers would miss nothing for 7 s and not 2. It costs two more entries for each file, and needs recalls, lapses and contests of its own. Not built |
| **Gather the bytes in the client, and commit ordinary operations of 1 MiB** | Built. The log gains only "keep this lock", and pieces get credit, retries and the reply cache as any write does |

## Why a count

Four pieces are in flight, and the log does not keep them in order: a small one needs no credit and overtakes a large one, and one that lacks a stripe waits for a fetch. After a lost lock they go to the home one by one.
So each names a count that the file stores. One number gives both the order and the proof that nobody else has written.

- The file's `revision` would not do. A rival's write would raise it by one, and so stand in for a lost piece, and the piece after that would land.
- A change by the writer's own machine leaves the count alone. Such a call has begun before the run, and so may be ordered before it. If it raised the count, a truncation that had waited at a gate would cost a false `EIO`.

## Wrong guesses

- **"An error sticks until it is reported" is too weak.** A child that exits closes its copy of the descriptor, and would take the report. The writer would then go on behind a gap. So a loss lasts as long as the open file.
- **Keeping the lock on a recall is not enough.** A leader whose entry stalls gives up the lock and takes it afresh, and a reader gets in between. One failed server can cause that. A run now recovers within its term.
- **That recovery gave two contents one stripe version,** which is a term and a number, with no epoch. It used the numbers of dropped entries again. A review found this, and no random fault had. It now skips them, and a staged stall checks both rules.
- **The mount's own notices lower its kernel's size.** A file that is open with `O_RDWR` hears of each of its own commits, with a size that later writes have long passed. Such a notice now has the end of the unsaved writes.

- **A file that is open with `O_RDWR` never got its lock.** A home advises none while writes need notices, and such a file's own growth does. The first tests of visibility passed only because every write was strict. The advice now comes if the writer is the only holder.

## What it does not gain

`close` saves, so a file of one write costs what it did. Unpacking a tree of small files is bound by creates.
The lock comes on the home's usual advice, after about eight writes. Taking it at once would make a hot file in such a tree pass from mount to mount.

A snapshot has a prefix, as after a power cut. To have every write that has returned, the cut would have to wait for every mount, which it was built not to do.

[The figures](../experiments/everyday.md) are with those of the other changes.
