# One call showed an append, and a later one missed it

**Found by** a model's [recorded check](../../experiments/breaking-the-five-rules.md#not-promised), in 24 of 69,000 calls, and again by [the model of holds](../../decisions/holds.md).

**Two causes.** An extension's author got no notice. Its kernel took the size when the writer woke, and until then `sendfile` and asynchronous reads there stopped at the old end.
And a notice raises each kernel at its own moment, while `SEEK_END` shows the kernel's size and not the one that it has just read.

## The author

| Option | Verdict |
|---|---|
| Raise the size before sending the write | The kernel would have a size that the file may never get |
| Tell the author whenever another holder is told | Free, but a `stat` by path needs no reference, and could still come first |
| Tell every author | A machine that only writes would pay for nothing |
| An author that leads the log raises its own kernel, with no message | Would spare a lone writer the round trip. Not built: it is a second way to deliver a notice |
| **Tell an author that has the file open to read** | Chosen |

Before its first extension, such a mount takes the flag `GROWTH`, whose holders hear of their own calls too. It cannot rest on a lease or a lock, since those keep out only others.
The flag has the bit of `BOUND`, which no mount had taken since the fence, so the bounds went.

The first attempt lacked two things. A truncation upwards is an extension too. And a mount dropped all of a file's cached pages at each append of its own, as it does for another's.

## The seeker

A `SEEK_END` reads again until its kernel's size is no more than the committed one. From then on no raise comes until the seeker has woken.
We feared that it would starve beside busy appenders, since the next notice leaves at the very commit that answers the read. But the answer leaves first.
To hold raises back from the start would deadlock: the read can be ordered behind the notice that is held.

## Cost

One round trip before the first extension, and a notice after each, on a machine that has the file open to read. Writers with `O_WRONLY`, as for `>>`, pay nothing.
In a crowd the notice is sent anyway. On an overloaded machine, a lone append through `O_RDWR` went from 1.75 and 1.79 ms to 2.38 and 2.36.

## What it leaves

`FIONREAD` sends no request and takes no lock, so it shows a raise at once. Kernels cannot be raised in the same instant, so it can be the first call to show an append, which another kernel still lacks.
The fence cannot help, since that call does not pass it.

**Tests.** `a_kernel_has_its_own_append_once_another_machine_has_seen_it`, and the three after it.
