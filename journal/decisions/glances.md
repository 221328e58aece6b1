# What a request costs the mount

Status: current, but for the glances themselves. They were taken out again, since the mount is to gain no new way of reading `/proc`.
[This patch](glances.patch) has their code. The three smaller changes stay, and the figures below include the glances.

## The problem

At the peak an operation cost the mounts three times what it cost the servers. We profiled six mounts under `bench peak`, 2 ms from their servers.

| Thread | Share of the time | Of that, switching | Runs an operation |
|---|---|---|---|
| The reader of requests | 42% | 14 | 7 |
| The network's | 34% | 9 | 2.5 |
| The wakers | 11% | 4 | 1.6 |
| The readers of a caller's system call | 8% | 2 | 1.0 |
| The notifiers | 2% | 1 | 0.3 |

No function outside the kernel had 1%, but for `memmove` with 3.4 and the allocator. So what could be had at once was the hand-offs. A look at a caller went to one thread,
which read two files, and then to a waker, since the first has no sockets. Since [rings get no part of a read](parts-of-ring-reads.md), most reads paid that too.

## A glance in place of a look

`/proc/TID/syscall` waits until its thread is off the run queue, which a starved caller can put off for long. So no task may read it. `/proc/TID/stack` has no such wait, and its functions show
most of what we asked: a plain `read` or `write`, an `open`, a `stat`, and a check of permissions. It waits only for the lock of an `execve`. That is taken after all other threads have ended,
and a request's sender cannot end. So only the sender can hold it, and the deadlocks that we once had all came from senders that did not wait.

Under that lock older kernels close files, and eCryptfs then writes back. So for a write through `O_RDWR` without `O_APPEND`, one other thread takes the glance. We know this from reading the kernel, and have no test of it.

A glance only ever proves something. If a kernel has other names, a read or a write falls back on the look, and a walk asks the home for more than it needs.
It also tells a check of permissions from a `stat` exactly. So a `stat` through a busy directory no longer asks that directory's home, and the guess about stacked file systems is gone.

| Not taken | Why |
|---|---|
| Reading `syscall` in the task | One starved caller would stop every notice |
| A second reader that takes over from a stuck one | Much machinery, to save one wake-up in the few looks that are left |
| Taking every `open` for one to read | A cold file that is about to be emptied would be fetched first |
| Keeping each thread's file open | Not tried. It would save the walk to it |

## Three smaller changes

- **No run of the engine after an answer from the cache.** Any call on the engine counts as work unless it is one of five that only read, so a new one errs on the safe side. Each task is also boxed before it is wrapped.
- **Polling backs off apart within a call and after it.** The polls within a walk succeed, and reset the one count that there was. So at a farm's pace every call ended with 100 µs of spinning, if the machine had a spare core.
- **Idle threads end after 10 s.** A mount idles with 14 and not 30. Three of them stay only so that looks, raises and replies go on when the machine has no thread to give.

## What each gains

The builds took turns on 32 quiet cores, with disks in memory. `peak` had 20 mounts 2 ms from their servers, and ran for 6 s with a library of 2,048 files. Each cell has three runs in order.
The build before already had the look at each read, so part of the gain only wins that back. The switches for measuring were not kept.

| | The mounts' µs an operation | A library `stat`'s p99, ms | A hot write's p99 |
|---|---|---|---|
| Before | 2,059, 2,245, 2,127 | 104, 223, 121 | 342, 526, 401 |
| **After** | **1,719, 1,766, 1,722** | 81, 75, 58 | 340, 340, 255 |
| with a run of the engine after each answer | 1,770, 1,824, 1,894 | 63, 96, 147 | 279, 323, 401 |
| with one back-off for all polls | 1,827, 1,841, 1,776 | 101, 119, 106 | 340, 407, 333 |
| with no polling | 1,785, 1,682, 1,714 | 79, 75, 91 | 287, 281, 285 |
| with directories' names lent for 1 s, unsafely | 1,626, 1,508, 1,497 | 38, 36, 32 | 296, 241, 238 |
| Ten mounts and the servers on 8 cores: before | 1,494, 1,524, 1,371 | 256, 312, 147 | 612, 629, 430 |
| after | 1,195, 1,174, 1,142 | 201, 223, 132 | 487, 491, 375 |
| after, with no polling | 1,279, 1,179, 1,038 | 228, 185, 93 | 570, 459, 298 |

So the mounts save 19%. By the medians, the skipped run gives 100 µs and the back-off 100. The other 200 are the glances, the boxes and the pools, which we did not time apart.
The hot write's tail is too noisy to show a gain. Polling now neither costs nor gains anything that these runs show, on full cores or on spare ones.

| `lone`, p50 in µs | Write | Append | Read | `stat` |
|---|---|---|---|---|
| Before | 963, 983, 889 | 1,556, 1,573, 1,475 | 291, 303, 279 | 469, 489, 451 |
| After | 922, 918, 881 | 1,434, 1,458, 1,360 | 181, 195, 174 | 391, 444, 346 |
| with no raise in an append | 975, 938, 778 | 1,540, 1,483, 1,262 | 202, 195, 155 | 453, 469, 371 |

The floor of a write was 151, 158 and 123 µs. So with no disk to wait for, a lone write takes six times the floor, where the aim is 1.4.
**A wrong guess:** we took the hand-offs for much of that gap. Neither the look nor the raise is, and we have not traced the rest. [What is left](../unfinished/mount.md).
