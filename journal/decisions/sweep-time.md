# A mount asks for the time that it would need to empty its kernel

Status: current for pages. Sizes take no time since [the fence](fence.md).

A mount counts the sizes and shared pages that its kernel has. It tells the servers how long it would need to take them back, and
a notice waits that much longer for it, up to 5 s. A read-only credential gets no time, and keeps at most 1 GiB of pages.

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

## What is left

`many-open-files` remains in three cases.

- A read-only credential that is cut off or killed still has 50 ms, and up to 0.7 s more by luck.
- Time ends at 5 s, because a dead mount's references end after 6.9 s. The keeper also aborts the connection 3 s after it has begun on its last file.
- Pages under an exclusive lease have 2 s. The 6 GiB of stores above went at 130 MiB a second. They cannot be limited, since dropping a pinned page loses data.
