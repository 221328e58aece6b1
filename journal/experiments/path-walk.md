# A cheaper walk of a path

Thirteen requests for a `stat`: polling, threads that reply, and who would gain access without `default_permissions`.

## The problem

The kernel [caches nothing](../decisions/no-loans.md), so a `stat` six names deep is 13 FUSE requests: a `GETATTR` and a `LOOKUP` for each name, and a last `GETATTR`. At 79eb0a9 that took
about 900 µs on an idle machine, although every answer came from the mount's cache. With the caller and the mount on one core it takes 160 to 250 µs. The rest went on waking cores.
`fuse_request_end` and the queueing of a request both use a plain `wake_up`, so the scheduler picks an idle core for the thread that is woken, and that core has halted.

The aims were 0.4 of that time, the speed of 44b5a01 for reading a tree and for `lone` with open and close, and a mount that serves many threads and is not held up by a stream.

**We reached 0.48, and 44b5a01's speed only for the warm tree, within a twentieth.** At 44b5a01 the kernel kept directories, and we found nothing that makes up for a request that is never sent.

All figures are from an otherwise idle virtual machine with 32 cores and Linux 7.3, with the builds in turn. Waking a core is dear there, and we have not timed a physical machine.
The same build varies by a third from one cluster to the next. `scripts/time-walk` takes the figures for threads and streams.

## How to wait for a request

We first timed a bare FUSE server that only answers, once for each cell. Times are the median `stat` in µs, with the server's processor time in brackets.

| The server | Idle machine | A call every 5 ms | Every core busy |
|---|---|---|---|
| Sleeps in `read` | 843 (288) | 132 (72) | 185 (110) |
| **Polls for 100 µs after each reply** | 229 (239) | 139 (200) | 184 (303) |
| Polls, and keeps the caller's core awake with a `SCHED_IDLE` thread | 279 (363) | 267 (5,829) | 220 (190) |
| Moves to the caller's core | 818 (266) | 212 (138) | 139 (95) |
| Moves there, and is itself `SCHED_IDLE` | 147 (89) | 195 (121) | 115,978 |

Moving does not help, because the reply then wakes the caller on some other core. Only a `SCHED_IDLE` server keeps its caller, and that server starves on a render node.

Polling gains nothing in the last two columns, where the scheduler leaves both threads on one core anyway, and it triples the processor time. So the mount polls only while `/proc/loadavg` counts
no more runnable threads than the mount has cores, and it backs off exponentially while its polls find nothing. A poll of 50 µs did as well as 100 for a lone `stat`. Beside a
stream of writes the `stat` then took 1,000 to 3,600 µs, where 100 gives 570 to 660.

**FUSE over io_uring is not measured.** The kernel offers it only if the machine's administrator sets `fuse.enable_uring`, which was off here. The bare server has the code
for it, and no figure of ours comes from that code. `fuser` has no such transport, and a queue for each core would take away the order of requests on which `quirks` rests. We would
not expect much: a thread for each core's queue is the fourth row of the table, unless the kernel also wakes the caller on that same core.

## What it gave

Times are in µs, but for the tree. `paths` has seven runs, `lone` three, and the tree one or two.

| | 44b5a01 | 79eb0a9 | Homes, no polling | Now |
|---|---|---|---|---|
| `paths`: a warm `stat` | 130-163 | 819-1,089, median 888 | 999-1,073 | 397-573, median 428 |
| `paths`: a missing name | 71-88 | 757-978, median 831 | 942-1,003 | 372-548, median 407 |
| Reading a tree, warm | 1.5-1.6 s | 3.1 s | 3.1 s | 1.6 s |
| Reading a tree, cold | 2.2 s | 3.2 s | 3.1 s | 3.1-3.6 s |
| `lone`: what open and close add to a write | 135-190 | 320-390 | 330-400 | 360-410 |

We had expected `lone` to gain as much as `stat`. It gains nothing. A program that waits for the disk leaves its core mostly idle, and its walk already ran at about the speed that polling gives.
The cold tree gains nothing either. The mount's own code is about a seventh of its time in a walk, and its profile is flat.

## What polling costs

| | Without | With |
|---|---|---|
| `peak`, 600 mounts, 4,000 a second: hot write p99 | 15, 18 ms | 10, 14 ms |
| the same: the mounts' processor time for an operation | 1,588, 1,642 µs | 1,510, 1,621 µs |
| `peak` at 10,000 a second: hot write p99 | 220, 747, 1,149 ms | 283, 357, 1,099 ms |
| the same: the mounts' processor time | 1,290-1,421 µs | 1,236-1,408 µs |
| 24 of 32 cores busy: `stat`, and the mount's time for it | 1,115 and 512 µs | 341 and 372 µs |
| All 32 busy: the mount's time for a `stat` | 155-578 µs | 223-333 µs |
| An idle machine, a `stat` every 7 ms: the mount's time | 160-260 µs | 210-270 µs |
| Mount and caller confined to two cores: `stat` | 862 µs | 302 µs |

`peak` ran for 10 s with a library of 20,000 files. At 10,000 a second the machine is saturated, and the runs differ so much that only a large harm would show. The row for two
cores and two of those runs had the poll of 50 µs. On one core the mount never polls. Without the check of the load, 16 threads on a fully busy machine made 2.7 times as many
calls, but the mount took 3.6 cores from the other programs instead of 0.9. A render node should keep those.

## Many threads

With 16 callers the one reader was saturated, and most of its time went on the wake-up inside each reply. More readers would lose the order of requests. So once callers alternate without
a pause, up to four other threads write the replies to `LOOKUP` and `GETATTR`.

| Calls of `stat` a second | 79eb0a9 | Polling alone | With repliers |
|---|---|---|---|
| 4 threads | 3,900-4,400 | 4,600-5,100 | 6,300-7,000 |
| 16 threads | 3,700-5,500 | 4,700-5,700 | 11,900-12,200 |

They nearly double the mount's processor time for a call, and with 4 threads the p99 rises from 1.5 ms to 2.6-3.9 ms. They run only while there are cores to spare. **Tasks still run one at a time,** so a mount's limit
is about 160,000 requests a second.

## Beside a stream

A request used to wait for the runtime's mutex, which is held while a stream's messages are encrypted and sent. Now the reader polls each new task at once, under a mutex that covers only the
client's own state.

| The median `stat`, and its p99, in ms | 79eb0a9 | Polling alone | And the first poll outside the runtime's mutex |
|---|---|---|---|
| Beside a writer | 3.2-5.0, 8-11 | 0.8-1.2, 4-6 | 0.6-0.7, 3-4 |
| Beside a reader | 0.9-5.9, 12-15 | 2.0-4.1, 11-16 | 1.1-1.6, 4-5 |

The reading stream was about a tenth slower in these runs, while the `stat` beside it made two to four times as many calls. `frames`, `manifest` and `rename` did not change.
**A stream still delays small calls.** In one trace, the reader spent 0.4 ms taking in a write of 1 MiB, and the client then held its own mutex for 1.3 ms to make the log entry. To cure that, encoding [had to leave the log's mutex](streams.md).
We also tried leaving large writes to the network thread and large replies to the repliers. That made no difference beyond the noise, and is gone.

## `default_permissions` stays

Without it a `stat` is 7 requests. It took 456 µs with no polling and 225 µs with it, in one run each, which would have met the aim. But `fuse_permission` then allows everything except
`access`, `chdir` and running a program. We tried a stranger on root's files:

| | With the option | Without |
|---|---|---|
| Read from a FIFO of mode 0600 | `EACCES` | Reads the data |
| Connect to a socket of mode 0600 | `EACCES` | Connects |
| Watch a directory of mode 0700 with inotify | `EACCES` | Watches |
| Walk through that directory with `..` | `EACCES` | Passes |
| Open a file of mode 0600, or look up a name in that directory | `EACCES` | `EACCES` |

None of the first four sends a request that the mount could refuse. A test now guards the first three. We had [expected](../bugs/mount/names-in-use.md#what-still-rests-on-the-order-of-requests) the stranger's
refused lookup to detach a mount beneath the name, too. On Linux 7.3 it did not.

The faults of [names-in-use](../bugs/mount/names-in-use.md) also came back. Of 47 tests of permissions and names, seven failed, and one of racing renames had not ended after several minutes. Four of the seven are about directories that another machine has moved.
We did not look for a new sign of a rename, since the table had already decided the matter.

## The commits

| | |
|---|---|
| 1c40c5b, "Time a bare FUSE server under each way of waiting for requests" | The first table, and the code for io_uring |
| 71fc9af, "Try busy polling, starting tasks outside the runtime's mutex, and keeping streams off the reader, each behind a switch" | |
| b3b6e62, "Try handing replies to other threads when many callers keep the reader busy" | Also has large requests and replies on other threads |
| f72013f, "Put the kernel's permission checks, and each way of starting a task, behind a switch" | Every option at once, and a poll that yields, which gained nothing |
| 5cd16fa, "Poll briefly after a reply, answer from the cache outside the runtime's mutex, and let other threads reply to many callers" | What was kept |
