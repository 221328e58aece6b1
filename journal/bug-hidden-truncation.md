# A hidden caller's `ftruncate` can be refused on one machine

**Found by** an independent tester.

**Open.**

**How it shows.** A caller that `/proc` hides writes at the end of a file, and truncates it back. While other programs on the same machine call `stat`, about one truncation in ten gets `EINTR`, and changes nothing.

**Cause,** by reading. The mount [refuses](bug-failed-write-truncates.md) a hidden truncation to any size that the kernel may have taken for the end. A `stat` that overlaps the write reports the old size, which then counts as such a size again.

The kernel discards that reply, so the mount could ignore it. But the old size also reaches the kernel by a raise, and by the next lookup, which repeats the last size told. To ignore one size too many would let a failed write
truncate another machine's append. We kept the refusal.

**Test.** `a_hidden_caller_can_take_back_its_write_while_others_call_stat` is expected to fail.
