# Where a mount's time goes, and three cuts that gained nothing

At the peak a mount spends 1,300 to 1,500 µs on an operation, and we set out to cut that. **We did not.** What we gained was [round trips of publishes and of their reads](#what-did-gain).

## The profile

Eight mounts ran `bench peak` on a crowded machine, at 850 µs and 11.9 requests for an operation. Groups of 40 cost more, presumably for their notices.

| Thread | Share of the time | Runs for an operation | µs for a run |
|---|---|---|---|
| The reader of requests | 49% | 10.5 | 40 |
| The network's | 26% | 2.6 | 86 |
| The readers of a caller's system call | 15% | 1.7 | 75 |
| The waker and the notifiers | 8% | 1.5 | 47 |
| The fd keeper | 0.1% | 0.01 | 75 |

**The time follows the number of runs, and not the work in them.** In a tight loop on the same machine a cached request takes 8 to 10 µs with its caller's part. We take the rest for cold caches, but these machines have no counters to show it.
Half of the time is in user space, where the allocator and `memmove` have 5 and 2.5%, and no other function has 1%. A fifth is the switch itself.

| Suspect | Its share |
|---|---|
| Polling, with its reads of `/proc/loadavg` | 0.9%, on full cores |
| Waiting for mutexes | 2.8% |
| Reading `/proc` itself, without its thread's wake-up | 5.6%, half of it for the stack |
| Allocating and moving the task of a lookup or a `GETATTR` | 2% |
| Requests other than lookups and `GETATTR` | 15% of all requests, of which closes are a third |

So a table of answers with no task and no allocation could save a few percent, and `FLUSH`, `RELEASE` and `GETXATTR` are too few to matter. Only fewer requests would halve the cost, and those are [loans](../unfinished/mount.md#loans-of-names).

**A wrong guess:** a look that finds its caller still running gives up, and then costs a round trip. On full cores 28 to 41% of the looks needed one more try, and none of about 3,700 needed two.

## What we tried

[The patch](a-mounts-profile.patch) has a switch for each. The peak ran once with each, in this order, with 600 mounts on 30 machines at 90,000 a second. The single calls ran three times on 32 quiet cores.

| | The peak: a mount's µs | Served | A cached read of 8 KiB, µs | A write under write-behind |
|---|---|---|---|---|
| As it is | 1,316 | 81% | 334, 223, 172 | 384, 371, 277 |
| A job goes to the thread that was idle last, and not longest | 1,328 | 83% | 197, 209, 196 | 398, 367, 310 |
| That thread is also woken on its submitter's core | 1,293 | 77% | 186, 198, 179 | 326, 347, 278 |
| No polling: at the peak beside both, and otherwise beside the first | 1,308 | 73% | 216, 231, 174 | 539, 384, 268 |

What was served follows what the hosts stole from a server: 1.0, 0.7, 1.3 and 1.5 cores. No difference is beyond the noise, so none landed.

We had expected most from the second. With each mount and its programs [pinned to one core](where-a-hop-goes.md), the mounts' threads had taken 0.84 cores of a machine for 1.46.
That gain must lie between the caller and the reader, and there the kernel chooses the core.

## What did gain

A call's mean time by itself, in ms, in the same series. The builds differ in [the mount's fewer questions](../decisions/needless-questions.md), and in the bound on reading ahead. These were not timed apart.

| | Without, two runs | With, four runs |
|---|---|---|
| A published read | 156, 138 | 71, 69, 69, 91 |
| A publish | 530, 543 | 387, 360, 471, 482 |
| A library read | 29, 41 | 29, 26, 33, 37 |
| A mount's µs for an operation | 1,364, 1,440 | 1,316, 1,328, 1,293, 1,308 |

A listing's small files were read ahead once any two of them had been read, however far apart. In the library that cost a tenth of a request for each operation. The second read must now follow the first within 0.2 s.
We did not count again, and a library read's time shows no gain.

**Not built:** to look at no caller that has long only made `stat` calls. That is another guess about programs, for about 3%.
