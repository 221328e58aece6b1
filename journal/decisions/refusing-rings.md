# Refusing rings, and the other calls that the mount cannot see

Status: current, but for its rules about reads with `O_NONBLOCK`, which [a later entry](parts-of-ring-reads.md) replaces.

It supersedes [the covers](hiding-tears.md), [the forecasts](forecasting-hidden-writes.md), and the use of [`FUSE_ASYNC_DIO`](kernel-modes.md).

## The problem

A request lacks its call's flags, its further bytes, its buffer's place, and whether its offset was the file's position. `/proc` shows all that for a plain
call and for `io_submit`, and none of it for a ring. Four mechanisms made up for that: forecasts from the rings' entries, covers against readers, hashes of short reads, and
a write that the leader placed only if it destroyed nothing. Each had a remainder. At b0e84e99 those were eleven known issues, six of them lost data or wrong answers, and one a deadlock.
Every round of fixes had added to the list.

## The options

| Option | Verdict |
|---|---|
| Go on narrowing each case | No. An entry may be used again as soon as it is submitted, so reading a ring is never exact |
| Refuse to mount while rings are enabled | Exact, but most machines have them enabled and never use one |
| Refuse every caller that `/proc` hides, with a look at each request | Exact, but a look costs more than a cached read |
| Look at every request once any ring has polled the mount | The prototype. One stray ring slows every reader until the next mount |
| **Look where a fact is needed, and at the handles that a ring has polled** | **Chosen** |

## The decision

- **A hidden write is refused if the mount needs a fact about it:** it may be at the end, or may have further pieces. Kernel threads and core dumps mean just what they send, and pass.
- **A ring is refused besides,** since it joins short reads and may lose the position. Its poll marks the handle, and only that handle's requests then cost a look.
- **With `O_NONBLOCK` a ring need not poll.** The prototype looked at every such request. But tar, grep and Go open files that way. So the mount looks at a handle's first such read, beside the fetch,
  and at short ones. A full read through a ring is right on a kernel that moves the position. On another, every such read is looked at. A write skips the poll only with `O_DIRECT` too.
- **`FUSE_ASYNC_DIO` is never taken.** A thread that sends a request is then waiting for it, so its call is the request's. A write that names the piece's file and offset needs no comparison of bytes.
  That matters now: a plain write from a buffer that keeps changing used to fall back on a cover, and would otherwise have been refused.
- **The option `io-uring` lets every hidden call pass,** as its request stands. It is one test in one function. [The manual](../../docs/guarantees.md#hidden-callers) lists what that gives up.

## What plain calls pay

Two mounts of one set, the old and the new optimized debug build, took turns of ten calls on a machine with a load of 200 on 32 cores. Each figure is a run's median in µs, old against new.

| Call | First run | Second | Third |
|---|---|---|---|
| A cached read of 4 KiB | 74, 75 | 45, 43 | 19, 20 |
| The same with `O_NONBLOCK` | 69, 70 | 19, 21 | 19, 20 |
| An open with `O_NONBLOCK`, a short cached read and a close | 838, 924 | 640, 580 | 195, 312 |
| An overwrite of 100 bytes | 936, 956 | 2,514, 2,750 | 2,427, 2,394 |
| An overwrite of 4 KiB | 1,285, 1,276 | 2,976, 3,019 | 2,053, 2,078 |
| An append of 100 bytes | 1,751, 1,713 | 2,647, 2,578 | 2,195, 2,232 |
| An unaligned write of 4 MiB | 29,335, 30,898 | 40,958, 39,251 | 30,481, 29,017 |

Only the third row has a cause, which is its one look. We found no way round it. The ring's request for the rest comes after a poll, but an error then leaves the position before the first part,
and a count of 0 could be a false end. So the look is left out only where `kernel.io_uring_disabled` is 2. That, and keeping the look's state out of a plain read's task, came after these runs.

A first comparison showed every call 5 to 20% slower. It had set a debug build against a release build.

## The cost

- Programs that insist on rings need the option, and get less than they did: a ring's `RWF_APPEND` can overwrite another machine's append again.
- A mount that may not trace its callers can hardly write without the option. So can one before Linux 5.11.
- The kernel takes `EOPNOTSUPP` from a ring's first try for "would block", and tries about 128 times before it believes it. A refusal therefore takes milliseconds, and the log has one line in 10 s.
- On kernels that took `FUSE_ASYNC_DIO`, `io_submit` now serves its requests one after the other. We had no such kernel to measure.
- A plain write [ends short](../bugs/mount/plain-calls-taken-for-hidden.md) if the rest of its buffer cannot be read within 5 s. A cover used to stand in.

## What stays

- `ring-append-stall`, under the option. We had blamed the covers, but without them a ring's truncation still took over 1 s beside writes from mappings, on a busy machine.
- A write through a stacked file system is matched by its bytes. No test does that: overlayfs refuses the volume as its upper layer, and did before.
- A failed asynchronous write at the end makes the kernel send a truncation, and a refused one does too. Under the option the mount still tells that from an `ftruncate` by the file's size.
- Machines still take turns at emptying a file, which was built for hidden first writes. It is bound up with the turns of truncations.
- A file that is registered with a ring while it has `O_NONBLOCK`, and loses that flag later, is read with no poll and no flag. If such a read at offset -1 meets the end of a growing file, the position can stay.
  It did in 9 of 600 tries. That was `ring-read-goes-unnoticed`, and [is fixed](parts-of-ring-reads.md).
