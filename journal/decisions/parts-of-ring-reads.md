# A ring gets no part of a read

Status: current.

It replaces the rules about `O_NONBLOCK` in [the refusal of rings](refusing-rings.md).

## The problem

A ring need not poll a file that had `O_NONBLOCK` when it was registered, and `fcntl` sends the mount nothing. So no request shows that a read is a ring's.
When a ring has got a part of what it asked for, it polls, and asks for the rest. Call that request the **sequel.** If the mount serves it, the result can join two versions.
If the mount refuses it, the kernel reports the first part and leaves the position before it. That was `ring-read-goes-unnoticed`.

While looking for a cheap rule we found a second way to a part, which needs no race. A call that takes several requests gets a full answer to its first. The old rules
let that pass on a descriptor that had been cleared by an earlier look, and then refused the last, short request. A read of 3 MiB from a file of 1.5 gave 1,048,560 bytes, and the position stayed at 0.

## The options

We wanted a rule under which a cached read of an unchanged file costs nothing. These were reasoned from the kernel's `io_uring/rw.c`, and not built.

| Option | Why not |
|---|---|
| Answer the sequel with 0 | Right for a sequel, and a false end for a new call that asks for the same bytes |
| Tell the two apart by the poll before a sequel, which has its own mask | The poll shows that a sequel is owed. But the kernel answers that itself, with no request, if its size has not grown. The debt then stays, and a later call collects it |
| Serve the sequel if the first part is unchanged | Right for both, and enough for a log. It leaves the file that was rewritten and has grown, for which no answer suits both |
| Refuse that last case, and every later call on the descriptor | `lseek` still shows the old position, and sends no request |
| Look only while the file is changing | The change comes after the first part has left |
| Refuse until the kernel hands the call to a worker, which asks for no rest | Under `IOSQE_ASYNC` a worker's first try does ask, and looks the same |
| Look at every short read | It misses the call of several requests |
| **Look at every read that may give a part** | **Chosen** |

The first six fail for one reason. Once a part has left, the right answer to the next request depends on a fact that no request has.

## The decision

The mount looks at the caller of a read if the answer is short but not empty, or if [the request may be the first of several](../../crates/fuse/src/kernel/terms.rs).
Any other read is the whole of its call, so a ring may have it. On a kernel that moves no ring's position, every read is looked at. Nothing depends on `O_NONBLOCK` any more.

## The cost

- With `kernel.io_uring_disabled` at 2, or the option `io-uring`, there is no look.
- With the package's `fs.fuse.max_pages_limit`, a read costs one if it meets the end of its file, or is over 1 MiB.
- With the kernel's default of 256 pages, any read of 256 bytes may be the first 256 buffers of a list, and costs one. Writes have paid that all along.
  On a busy machine a cached read of 4 KiB went from 16 to 55 µs, and one of 128 KiB from 26 to 75. [A glance](glances.md) won some of that back, and was turned down.
- A caller that the mount may not trace could be a ring, so its reads are now refused as its writes were. Either setting of the first line lets them pass.
