# A mount keeps only the pages that it can drop in a fixed time

Status: current. Sizes take no time since [the fence](fence.md).

A notice waits 1.15 s longer for a silent holder that has pages of its file, whatever the credential. A mount keeps at most 2 GiB of shared pages.
At first each mount reckoned the time that it would need, and asked for up to 5 s. That design comes first below, and then [what replaced it](#a-fixed-time).

## The problem

A mount that loses touch had 50 ms to drop its pages and raise its sizes, however many there were. `many-open-files` and `long-sweep`
were listed as two bugs, but have that one cause. We stopped all servers, or killed the mount, and watched its kernel with `mincore` and `statx`.

| Mapped | From the first page gone to the last, when cut off | Until the fd keeper had finished |
|---|---|---|
| 1,000 small files | 0.06 to 0.10 s | 0.26 s |
| 12,000 small files | 0.5 to 0.9 s | 2.1 s |
| One file of 3 GiB | 0.6 to 0.8 s | 1.1 s |

So we were wrong that large files were safe with a credential that may write. `MANY_PAGES` helps only while the holder pings.
All figures are from Linux 7.3, the `dev` profile and one set on tmpfs, on four cores of a machine with a load average of 60 to 190.

## The options

| Option | Verdict |
|---|---|
| Be faster | The work is linear, and most of it is the kernel's. We only stopped the keeper from starting a thread for each file |
| Ping more often, and give up sooner | That gains at most 0.4 s, and each hiccup would empty the caches. Not built |
| Name the written bytes in the notice | That is no help to a mount that gets no notice |
| Limit every mount's pages, and raise idle files' sizes early | It keeps the promise of one second. But large mappings get as slow as below, and healthy mounts get a raised size's errors |
| **Ask for time** | Built. It costs a healthy mount one message to each server when its load doubles. A right answer ranks above a wait, so the longer wait is the known issue `heavy-reader` |
| Ask only for the files beyond a budget | The others would have to be taken back first, within 50 ms, beside thousands of tasks. Not built |

The mount reckons 0.1 ms for a size, the same again for a file with pages, and 0.5 s for a GiB, and rounds up to a power of two. Up to 50 ms it asks for nothing.
The time falls only after 7 to 14 s. Otherwise a sweep would shorten its own deadline as it went.

## What came of it

After the fault, another mount wrote to 40 of the files at once, or to the one. Each case was run once.

| Case | Old pages left when the write returned, before | After | Slowest write, before | After |
|---|---|---|---|---|
| Killed with 12,000 mappings | 26 of 40 | 0 | 0.56 s | 4.75 s |
| Killed with 4 GiB mapped | 1 of 1 | 0 | 0.80 s | 2.61 s |
| No fault, a read-only credential, 4 GiB mapped | 1 of 1 | 0 | 0.87 s | 0.02 s |

**The limit is dear for a read-only credential.** Random loads over those 4 GiB fell from 569,000 a second, which was as fast as the script went, to 2,400.
A second scan took 7.5 s, where it had taken 0.14 s. We took that over old bytes with no fault at all. To give such a credential time would let it stop writers.

## A large mapping with unsaved stores

We expected a recall to lose stores that take long to save. It does not, since a holder keeps its lease while it pings.
The kernel holds a FUSE mount's programs back as they dirty pages, so a recall of 3 GiB took 1.3 s. With that limit lifted, one of 6 GiB took 48 s, and lost nothing.
But the call that waited would have got `EIO` after about two minutes. It now waits on while the file's ctime moves.

## What that left

`many-open-files` remained in three cases.

- A read-only credential that is cut off or killed still has 50 ms, and up to 0.7 s more by luck.
- Time ends at 5 s, because a dead mount's references end after 6.9 s. The keeper also aborts the connection 3 s after it has begun on its last file.
- Pages under an exclusive lease have 2 s. The 6 GiB of stores above went at 130 MiB a second. They cannot be limited, since dropping a pinned page loses data.

## A fixed time

A restarted server also [forgot](../bugs/mount/forgotten-sweep-time.md) what it had been asked for. And a mount with few pages asked for nothing, which left its keeper 56 ms.

| Option | Verdict |
|---|---|
| 8 s for every holder of pages, with a limit of 4 GiB | A restarted server knows no holder, so every change would wait 9 s after a restart, where 2 are promised. Not built |
| The same, with the holders' names on disk | A sync before each mount's first page, and a new format. Not built |
| **1.15 s, with a limit of 2 GiB** | Built. With the vouch that makes 2 s, which a restarted server waits anyway, and which is within what a read-only client may cost a writer |

- A file counts as 512 KiB, and a run of pages as 8 to 72 KiB. At the limit, all pages take turns to go, 16 MiB at a time.
  At first the heaviest file lost its own. A model that tested this found that beside 4,200 small files `bash` never started: one instruction's two page-ins dropped each other's pages.
  `a_mount_that_is_full_of_small_files_keeps_the_pages_of_a_large_one` guards that.
- A reference with `PAGES` no longer rests on a lease, whose end leaves no time for a sweep. So a first page-in takes a round trip more.
- Drops of pages with stores have threads of their own, since they wait for their set.
- Below level 3, a mount asks for the fixed time while it has pages. A server still grants what an older mount asks for.

Each case was run once at the limit, on Linux 7.3 with the `dev` profile, on four cores that also ran other tests. Times count from the fault.

| Mapped | Fault | The last page went | The other machine's write returned |
|---|---|---|---|
| 2 GiB of one file | Paused | 0.86 s | 2.01 s |
| The same | Cut off | 1.12 s | 1.73 s |
| 3,616 small files | Paused | 0.72 s | 1.92 s |
| The same | Cut off | 0.66 s | 1.85 s |

**The cost.** Any silent holder of a file's pages now delays a change to it for 2.1 s, where one with few pages took 0.95 s and one with many up to 6. That is still `heavy-reader`.
Every credential now has the slow random loads beyond its limit.

**A wrong turn.** We also let any holder that pings ask for 8 s to confirm a notice. The first run of the mixed load then stalled for 9 s, beside a truncation and page-ins on three mounts.
We take that for a circle which the server's timer had been breaking. So only announcements get that time. Behind a late notice the fence is shut, as before.

We also gave the keeper's sweep real-time priority, which the two pauses above had. It can start 1,024 threads, which would stop a whole machine, so we took that back.

**What is left.** The limit is slack, and no proof. A mount that runs, but at a small part of its speed, keeps its keeper off and can be late itself.
Pages under an exclusive lease still have 2 s and no limit.
