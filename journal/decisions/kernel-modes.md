# Which of the kernel's modes to take

Status: current, except that the mount [no longer takes `FUSE_ASYNC_DIO`](refusing-rings.md).

The mount tries the kernel on a scratch mount, and takes `FUSE_ASYNC_DIO` only where `io_uring` needs it.

## The problem

On one build of Linux 7.3, a read of 9 bytes through `io_uring` gave `abcdeabcd` for a file that held `abcde`.
`fuse_direct_IO` did not move the call's position, so the ring asked for "the rest" from the old offset. For the same
reason, two ring writes at offset -1 both landed at 0. Linux 6.1 does the same, but only with `O_DIRECT`.

## A wrong first answer

With `FUSE_ASYNC_DIO` the ring gets its result from a completion, and asks for no rest. We turned it on for every kernel,
and our tests of it passed. Only when we set out to prove that the writes could not be fixed did we run the bare experiment
again, on another build of 7.3:

| Kernel | `FUSE_ASYNC_DIO` | A read of 9 | `12`, then `34`, at offset -1 |
|---|---|---|---|
| First build | off | `abcdeabcd` | `34cde` |
| First build | on | `abcde` | `34cde` |
| Second build | off | `abcde` | `1234e` |
| Second build | on | `abcde` | `34cde` |

So on the second build our fix cured nothing, and lost writes. No test had used offset -1. Both builds call themselves 7.3.

## Options

| Option | Verdict |
|---|---|
| Always on | Loses writes on a kernel that would get them right |
| Always off | Repeats bytes on a kernel that would get them right |
| By version number | Cannot tell those two builds apart, nor a distribution's backport |
| Try the kernel through the volume's own mount | Too late: the flag is fixed in `INIT` |
| **Try it on a scratch mount first** | **Built.** One file, one ring write, and a wait of 5 ms |

The same scratch mount tries the other behaviours that nothing promises: that a failing `FUSE_NOTIFY_STORE` raises the size,
that `FUSE_NOTIFY_INVAL_ENTRY` on a file waits for its lock, and that a failed lookup spares its name. Without either of the
first two the mount refuses to start. If there is no scratch directory, or the mount may not use `io_uring`, it takes the
flag. The tests use that to run both modes on one kernel.

## What the flag costs

With it, all pieces of a call come at once, and the caller may be anywhere by then.

- Pieces take turns in the order in which they came, and those that wait are joined, so that cuts fall on stripes' edges.
- `/proc` may show a later call. Its `RWF_APPEND` counts only if its bytes are the piece's, and the offset may be an end.
- A look at `/proc/TID/syscall` can wait for an `execve`, which waits for the thread's asynchronous writes. So the look is
  made on another thread, unless `wchan` shows the caller waiting for an answer. That test takes no lock. It leaves a gap if the
  thread wakes from another wait and gets well into `execve` between two consecutive reads of ours.

## The two other choices

**`FUSE_ASYNC_READ` is off,** so a prefetch ends with its call and cannot keep a closed file's `flock`. That removed the queue
of reads and their cancelling at `close`. We forgot that a prefetch ignores errors: in an outage each of its 8,192 reads then
waited in turn. Reads ahead now fail at once while their set is out of reach. [The cost is measured](../experiments/read-ahead.md).

**Callers outside the mount's PID namespace get `EACCES`.** They all come as thread 0, so a rename's two lookups cannot be told
from others. They used to get a node for each name, and each node had its own pages and size to be kept in step.
