# `copy_file_range` stored zeroes that its source never had

**Found by** the [check of the proofs](../../experiments/checking-restores-and-proofs.md#proofs), in 59 of 808 copies beside truncations.

**Cause.** The mount [leaves some copies to the kernel](copy-drops-stores.md). The kernel puts the source's cached page into a pipe, and
writes from it later. A truncation in between zeroes the end of that page in place.

**Options.** The mount cannot make those copies itself, since the kernel then discards the target's pages with their stores. Nor can it
keep faults off those pages meanwhile: a waiting fault has its page locked, and the discard waits for that. A truncation cannot wait for
the pipe either, because a copy that ends early sends no request.

**Fix.** The mount had already read the source when it declined. It now keeps those bytes, and compares the kernel's writes with them.
A write with other zeroes gets the mount's bytes instead, or ends the copy if the source has none. Only then does the mount ask `/proc`
whether the write is still that copy's. A hidden caller gets `EINTR`.

**Cost.** Such a copy reads its source twice. It did so already for its first MiB.

**Tests.** `a_copy_beside_truncations_stores_no_zero_that_its_source_never_had`. The histories' model no longer lets a copy take a zero.
