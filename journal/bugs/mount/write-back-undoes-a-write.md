# Writing a mapped page back undid a write or a truncation

**Found by** the independent review of 4a7cdd4.

**How it showed.** On one machine, a counter in a mapped header undid 31 to 98 of 300 writes to other bytes of its page. Across machines an `msync` wiped a write, or brought back bytes that had been cut off.

**Cause.** The kernel writes back whole pages, and the mount committed all of each. A page can be older than the file: `write` bypasses the page cache, and another machine's write does not reach it at all.

**Fix.** While a file is open for reading and writing, the mount keeps a *twin* of each page that it serves. A write-back is compared with the twins, and the bytes that differ go out as one `Patch`, a new operation
that writes under a mask and never changes the size. The kernel also changes pages by itself, and the twins must not take that for stores:

- It zeroes a page beyond a smaller size. The twin notes from where, and zeroes there do not count.
- A page can be read with bytes beyond the kernel's own size. The kernel zeroes those when a write-back begins, and Linux 7.3 also when a call extends the file, even a `chmod` whose reply has a larger size.
  The random histories caught the first version of this fix committing such zeroes over appends. So the twin of such a page is marked in the same way, and the page is dropped when the size rises.
- It zeroes part of a page when a hole is punched. The mount has it drop that page first.

Twins take at most 256 MiB on a mount. Beyond that the kernel is made to drop the oldest pages.

A store of the value that the page shows already leaves no trace, so [the page must not be old](unchanged-store.md).

**Attacks.** A 320 MiB mapping with stores in it, written to by another machine while its twins were evicted, lost nothing. Thousands of locked stores, writes, holes and truncations on one file through three mounts agreed with a model.
[Zeroes near the end of a file](zeroes-taken-for-stores.md) did not hold.

**Cost.** The memory, and a read of the old stripes for each write-back. A working set above 256 MiB in files that are open for writing is read again and again. The wire has one more operation.

**Tests.** In `posix/mappings.rs`: `a_write_back_leaves_*`, the two with `chmod`, `stores_leave_this_machines_writes_to_the_same_page` and `a_store_puts_back_what_a_hole_or_a_truncation_has_removed`. `twins.rs` tests the bound.

**Since then,** [page leases](../../decisions/page-leases.md) have replaced the handling of cached pages. That entry says what is left.
