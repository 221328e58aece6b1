# One call showed an append, and a later one missed it

**Found by** a model's [recorded check](../../experiments/breaking-the-five-rules.md#not-promised), in 24 of 69,000 calls, and again by [the model of holds](../../decisions/holds.md).

**Cause.** An extension's author got no notice. Its kernel took the size when the writer woke, and until then `sendfile` and asynchronous reads there stopped at the old end.

| Option | Verdict |
|---|---|
| Raise the size before sending the write | The kernel would have a size that the file may never get |
| Tell the author whenever another holder is told | Free, but a `stat` by path needs no reference, and could still come first |
| Tell every author | A machine that only writes would pay for nothing |
| **Tell an author that has the file open to read** | Built |

**The attempt** is [a patch](../../unfinished/append-seen-then-missed.patch). Before its first extension, such a mount takes the flag `GROWTH`, whose holders hear of their own calls too. It is the bit that 0.2.0 calls `BOUND`, so no message changes.
It cannot rest on a lease or a lock, since those keep out only others.

**Cost.** One round trip before that first extension, and a notice for each. On a busy machine that was within the noise, for writes that took 1.5 to 2.8 ms.

**What it leaves.** On simulated kernels a test that looks with `stat` then passed, and one that looks with `SEEK_END` still failed. A notice raises each kernel at its own moment, and that call and `FIONREAD` show the kernel's size.
To hold a raise back until a seeker has woken would cure only the first.

**Why it is not in use.** Nobody has tried to break it. It brings notices to a machine that has a file to itself, also during its own truncations. In one run on an overloaded machine, before truncations took turns,
`truncations_of_a_mapped_file_stall_no_call` and `a_kernel_takes_a_smaller_size_although_its_file_is_being_unlinked` failed with it, and we have not traced why. The first has also failed without it.

**Test.** `a_kernel_has_its_own_append_once_another_machine_has_seen_it`, for the known issue.
