# Every holder hears of every size

Status: current.

## The problem

An append to a shared log waits for each other machine that has the log open. With forty of them, notices were half of its messages, and a third of its time.
Three designs would have sent fewer. Each turns an answer wrong that is right today, so all three are turned down.

## The options

One mount has a file open, another appends three times, and the first then makes one of 21 simple calls. Nothing races, and nothing fails.

| Design | Wrong of 21 | What it gains |
|---|---|---|
| **Exact notices** | 0 | |
| [Pull](exact-sizes-pull.patch): a file that others are changing sends no notices, and each read asks | 9 | A write-only log: 1,637 to 2,506 appends a second on loopback, and 1,008 to 1,396 at 2 ms. The mount is 3% smaller |
| [Appenders](exact-sizes-appenders.patch): a write-only appender stops hearing once one of its appends has raced | 0, but see below | The same log: 2,590 and 1,591. Nothing for a log that is open with `O_RDWR` |
| Skip write-only holders while another machine's append is unanswered | Not built | The wait for one round. The rounds themselves stay |

Both patches apply to b0e84e99. The rates are medians of three runs with 43 mounts on four busy cores. For comparison, ceph-fuse 16.2 gets 15 of the 21 wrong, and GlusterFS 10.3 with its caches off 16.

**Pull** loses an append's position in four cases, `FIONREAD`, C++'s `readsome`, `copy_file_range` from the old end, a mapping that grows, and a ring's write at the old end.
None of those sends a request, so only a push can make them right. Two machines that took turns under a lock file and noted `tell()` got 39 of 40 offsets wrong.
A cached read beside a followed log rose from 71 to 367 µs. A rougher form, in which only a file that several machines had just extended was pulled, gave 2,885 appends a second
against 1,766. On 40 mounts 2 ms apart it had a hot append's p99 at 21 to 36 ms against 51 to 56.

**Appenders** is right until the first race. After that the machine's positions in that file stay wrong until it is closed: 20 of 20 were. Today they recover with the next append.

**Skipping** looked free, since an append's position is inexact while another is unanswered. But a write-only descriptor has two more uses for the kernel's size: `FIONREAD`,
and a lock from `SEEK_END`. Both would miss an append that had returned, and the first sends no request.

## What we got wrong

We took "write-only" to mean that only appends look at the size.
