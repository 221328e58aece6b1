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
In a crowd the notice is sent anyway. These runs alternated on a quiet machine, and `bench log` opens with `O_RDWR`. The output of a third run with the change was lost.

| | Before | After |
|---|---|---|
| `bench log`, 40 writers, appends a second | 4,423, 3,600 and 4,054 | 4,054 and 4,211 |
| The same with 2 writers | 572, 363 and 516 | 520 and 541 |
| A lone append with `O_WRONLY`, in ms | 1.39, 2.32 and 1.55 | 1.46 and 1.67 |
| With `O_RDWR` | 1.31, 2.29 and 1.47 | 1.95 and 1.77 |
| A new file of 4,000 bytes with `O_WRONLY` | 3.58, 5.73 and 3.70 | 3.74 and 3.84 |
| With `O_RDWR`, as from `mkstemp` | 3.57, 5.28 and 3.88 | 5.18 and 4.86 |

## What it leaves

`FIONREAD` sends no request and takes no lock, so it shows a raise at once. Kernels cannot be raised in the same instant, so it can be the first call to show an append, which another kernel still lacks.
The fence cannot help, since that call does not pass it.

**Tests.** `a_kernel_has_its_own_append_once_another_machine_has_seen_it`, and the three after it.
