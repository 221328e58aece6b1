# A stat could show a size that the file never had

On Linux 7.3, a `stat` that woke late could show a size that the file never had.

**Found by** the independent, [recorded check of the promises](../../experiments/promises-checked.md).

**How it showed.** With no fault, on an overloaded machine with Linux 7.3, a check of linearizability found no order for one `fstat`. With readers of low priority beside two
machines that truncate, write and append, it shows about once in 25,000 calls:

| | The file | The kernel's copy |
|---|---|---|
| A `stat` is answered, and its thread waits for a processor | 45 | 45 |
| This machine truncates | 38 | 38 |
| Another machine appends 16 | 54 | 38 |
| This machine appends 2 | 56 | **40** |
| This machine begins to extend the file, and the thread wakes | | It is shown the smaller of 45 and 40 |

**Cause.** [The rules for sizes](sizes.md#turns) let the kernel's copy fall only to a true size. But a write, a copy or an allocation then takes that copy up to its own end, whatever other machines have done.

**Fix.** A third rule, in `quirks/sizes.rs`. The mount remembers the most that a `stat` was told before the copy fell. A write that would leave the copy below that reads the size
before it is answered, and raises the copy to it. If the file is shorter than the write's end, the copy will be false in any case. It is then raised to what the `stat` was told, and corrected after the reply.

Holding the truncation back until every such thread has woken would have been simpler, but a reader of low priority could then stall all writers.

**Cost.** One more read of the size for each write that extends a file, in the minute after a truncation and until the file has its old size again.

**That was not all.** With writers of low priority too, the same load then failed once in 62,000 calls. A write was answered, a `stat` was told of more, a second `stat` lowered the copy, and only then did the
writer wake and set its end. Now a reply that lowers the copy first waits for such a writer to wake, as a raise does for a setter. After that, 154,000 calls showed nothing.

**What is left.** A caller of `stat` that waits for a processor for over a minute is not covered, nor a writer that `/proc` hides and that waits for 0.4 s.

**Tests.** `posix::late_stats`. They look at the kernel's copy itself, and so need no `stat` to be late.
