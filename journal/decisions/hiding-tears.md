# Hiding a write that comes in pieces

Status: superseded by [refusing such writes](refusing-rings.md).

## The problem

The kernel cuts a write after 256 buffers, wherever those end, and [nothing marks the last piece](unmarked-requests.md#the-last-piece).
If the mount can read the call from `/proc`, it commits the whole of it. For `io_uring`, and for a caller that it may not
trace, it must commit each piece as it comes. It kept readers out between pieces only after one of over 1020 KiB. So a
list of 512 buffers of 512 bytes showed another machine half a stripe, within three seconds of testing.

Reading that code showed three more ways to the same wrong answer:

- A read on the writer's own machine looked for a tear once, before its fetch. One could be committed during the fetch.
- `copy_file_range` on that machine never looked.
- Joined asynchronous pieces of over 1 MiB in all were cut again between two pieces, with no lease.

## The options

| Option | Verdict |
|---|---|
| Refuse to mount unless `fs.fuse.max_pages_limit` is 2304 | Linux has that setting only from 6.13 |
| Keep a piece's last bytes back for the next piece | If none comes, they are acknowledged and not saved |
| Lease the file for every piece that may not be the last | **Chosen.** The question is when to let go |

A stream of sequential writes is the same requests as one call without an end. For long pieces the mount commits up to a
stripe's edge and lets readers in there. It cannot cut a short piece so, since that may be a call of its own, which must be atomic.

| Let go | Result |
|---|---|
| After a barrier, if no piece has come meanwhile | Right, and cheap. Alone it starves readers: in the simulator, an appender made 500 calls before four readers had seen five versions |
| After a barrier, whatever has come | Not built. The barrier's thread reports late, so the mount cannot tell which pieces came before it |
| At the request of a `chown` that changes nothing | Right. That call has the file's lock while its request arrives, so it divides the pieces exactly. It costs a thread and a `stat` |

The mount tries the first, and then the last. All writes between two such points share one lease. With one for each thread, or
each asynchronous call, they would overlap for ever.

## A set that can only be read

There a read passes a lease, since nobody can end it. With two servers away for 2 s between two pieces, a reader got
300 bytes of a write that went on to return 900. So a write that may tear marks its lease. A read passes such a lease only when
the file has not changed for 25 s. By then the next piece has failed, and the call has returned a short count that is true.

## The cost

Appends of 1,000 bytes by a caller that the mount may not trace, in a debug build on four busy cores. Each figure is the median of three runs.

| | Without the lease | With it |
|---|---|---|
| Back to back, mean | 2.05 ms | 3.46 ms |
| 30 ms apart, median | 2.32 ms | 5.11 ms |

Such writers on several machines take turns at a file, and one that dies holds it for 7 s. None of this applies to a plain
call that `/proc` shows, to a write of under 256 bytes, or to one of up to 1 MiB where `fs.fuse.max_pages_limit` is 2304.

## What stays

A crash between two pieces leaves the first, and so does a silence that outlasts the lease: that is [the kernel's limit](unmarked-requests.md#the-last-piece).

After an asynchronous write, `/proc` may show its thread's next call. If that is a `writev` or a splice, the mount reads the
kernel's queue before it takes a piece for the last. For a `write` of exactly the piece's length it does not, since that is how every ordinary write looks.
