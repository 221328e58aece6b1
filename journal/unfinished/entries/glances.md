# What a request costs the mount

Status: not landed.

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
which read two files, and then to a waker, since the first has no sockets. Since rings get no part of a read, most reads paid that too.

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
