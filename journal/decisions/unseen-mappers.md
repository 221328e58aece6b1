# Mappers that the keeper cannot see

Status: current. It completes [ways-to-pages](ways-to-pages.md#pages-that-cannot-be-dropped-in-time).

A paused mount answers no write-back, so its keeper can drop only about 1,000 pages with stores. It halted the programs that `/proc` showed to map the file, and took it on trust that those were all.
Three tests each found 1,610 old pages after another machine's write had returned:

- A program outside the mount's PID namespace, which had been handed the file.
- One that Landlock let the mount neither trace nor kill.
- A chain of processes, each of which forks and exits at once. A chain with 2 ms for each link had held, so we had only suspected this one.

## Options

| Option | |
|---|---|
| Limit the writable pages of every mount | It needs no search at all. But a page-in does not say whether it is for a store, so the limit is 2 MiB of whatever is open with `O_RDWR`. See the cost below |
| Abort at every late sweep | It loses the stores of plain programs for a pause of 6 s |
| Abort only in a container | The same loss, for all who mount there |
| The keeper answers write-backs and keeps their bytes | Not built. It would end halts. But it must take every request from the device, the paused mount has taken some already, and either may run at any moment |
| The kernel's `max_bytes` for dirty pages | Not built. It throttles and sets no firm bound, and a container cannot write it |
| Refuse the outsider's `mmap` | The mount hears of none |
| **Limit the mounts that could miss a program. On the others, abort if a mapper gets away** | Chosen |

## Blind mounts

A mount is **blind** if it is not in the first PID namespace, or has the label of an AppArmor or SELinux profile. It lends at most 512 writable pages, which 1,024 threads can always drop, so a pause costs it no store.
A read ahead that does not fit fails, and a fault sweeps the others. It also serves no page without a spare, since killing the mappers after an abort has the same gap.

**Cost,** for a file of 16 MiB in a PID namespace. These are two runs each on a busy machine, of a release build before and an optimized debug build after.

| | Before | After |
|---|---|---|
| Fill it through a mapping, and `msync` | 0.23 and 0.24 s | 0.77 and 0.95 s |
| A random load | 1 and 2 µs | 1.5 and 2.3 ms |

That is why other mounts have no such limit. SQLite's index is 32 KiB, and files that are open only to read are as they were.

## The census

`/proc` lists by rising number, and a child's number follows its parent's. So every listing has one link of a living chain, if perhaps a dead one. If a listing shows only processes that were halted or cleared before it began, none runs free.
The old search forgot a process that had ended before its `maps` were read, and took a denial for "no mapper".

A busy machine has news in almost any full listing. So each further listing starts at the lowest newcomer, unless the numbers have wrapped, and the census runs at real-time priority.
The keeper aborts the connection 1.1 s after the alarm, if the mount is not back, the census is not complete, and **it has met a program that may have got away**: one that it can neither read, stop nor kill, or a new mapper after the third listing.

**What failed.** At first the lack of a proof was enough for an abort. A plain halt then lost its stores in one run of four, and in all four of four beside chains of forks that had nothing to do with its file.
A blind mount within its limit was aborted once too, since its keeper was starved. It did not help to accept a listing whose newcomers were all living strangers: four of four again.

**A wrong guess.** We meant to call a mount blind if it may not trace process 1. But the machine that we tried it on hides that process even from root, so every mount would have been blind, and every halt an abort. Process 1 is now taken to map nothing if it is hidden.

## What is left

- A chain is caught or noticed once one of its links is read alive. The census tries without a pause until it has its proof, but that is a likelihood and no bound.
- A thread that is stopped in the middle of `fork` finishes it. If that outlasts the census, the child runs until the next look, 50 ms later.
- A module that gives no label, such as Landlock, does not make a mount blind. Its halts end in an abort. After an abort, it could still shield the mapper of a file that has no spare.
- No test has a mount with a label, or `maps` that are denied for a mapper. The kernel that we had has no module that does either.

Our first test of a chain used plain `fork`. Each link then waited for the paused mount as it ended, and four such tests used up the machine's process numbers. The links now share their memory, and each lives 0.3 ms. The old keeper caught that chain in the one run that we tried, so the test no longer shows the old bug.
