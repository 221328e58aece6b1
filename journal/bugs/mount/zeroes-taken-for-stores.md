# The kernel's zeroes passed for stores, and stores of zero for the kernel's

A write-back could still commit a zero over an append, or drop a store of zero.

**Found by** the random histories, and by an attempt to break the fix for [write-backs](write-back-undoes-a-write.md).

**How it showed.** About one round in 80 of the random histories' seed 2019 found a zero where another machine had appended a byte. A test written to attack the fix found the opposite:
a store of zero into a file that had just grown was dropped, if another thread was reading that page.

**Cause.** A [twin](write-back-undoes-a-write.md) notes from which offset the kernel may have zeroed its page. The note must be neither too high nor too low. A trace of the mount caught the failure three times, and each time
a `SETATTR` had brought a larger size just before the page was read. Linux 7.3 then zeroes the page from the old size on (`fuse_do_setattr`). The mount allowed for that only while `/proc` showed the caller in `chmod`, `truncate` or the like.
But the trial begins with an asynchronous write that fails, and the kernel's rollback of that sends a `SETATTR` from within `io_submit`.

The trace and the kernel's source showed more ways for the note to be wrong.

| The way | The fix |
|---|---|
| A `SETATTR` that sets no size brought news of another machine's growth | While the file is open for reading and writing, that reply never has more than the kernel has been given already, so the kernel zeroes nothing. A first version repeated the last size that was *recorded*, and so lowered the kernel's when a raise had given way to that very call |
| A `stat` that began before such a call could find a larger size than the call's reply had | The size is read again before a reply may lower it |
| The list of system calls that can send a `SETATTR` was incomplete | There is no list. A caller that does set the size counts as waiting for the page while it is in an uninterruptible sleep, in the same call |
| The kernel takes a write's end for its size only when the writer wakes, which the trace showed up to 90 ms late. A write-back in between zeroes the page from the old size on | The size is raised before the write is answered |
| A page that was read during a raise kept the note of the old size, and so lost stores of zero | A raise first sets the size, then records it, and only then drops the pages |
| A lookup could repeat a size that a write had overtaken, or bring a larger one with no raise | For such a file it reads the size, and raises it |
| A reply that lowered the size spared the twins that were newer than its request, and a commit could erase the note | It marks every twin, and the mark stays until the page is dropped |

**Truncations.** A truncation still has the kernel zero pages at a moment of its own, and other machines can have written there by then. If `/proc` hid the caller, the mount assumed after 0.4 s that it had finished, though it
was waiting for the very page that was being read. A test that starves that caller then found three acknowledged bytes zeroed. By reading, a visible caller could pass for finished while it freed a large cache, and an extension can zero the new last page too.

The caller holds the inode's lock until it has finished, so the mount now tries for that lock, with a `chown` that changes nothing. If it does not come within 0.4 s, zeroes from the lesser size on are no stores, in any page of that read.
The caller drops those pages before it returns. A mount that is not run by root cannot reach the inode without a lookup, which would wait for the page, and goes by `/proc` alone.

An attack found that another call with the lock passed for the truncation, however long ago that had returned, and stores of zero into those pages were then dropped. The mount now tries for the lock only if `/proc` leaves a doubt.
A request from any holder of the lock ends that doubt, and pages that were marked on it are dropped at once.

**Cost.** A write that extends a file which is open for reading and writing on this machine costs two notifications, and so does every other raise, where it cost one. A lookup of such a file costs a `stat` even while the file keeps changing.

**Tests.** In `posix/mappings.rs`: `a_store_of_zero_counts_while_another_thread_reads_the_page_of_a_growing_file`, and the four `stores_and_*_at_once_leave_another_machines_appends`. Without the fix, the first and the one with a rare form of `chmod` fail on a busy machine.
In `twins.rs`: `a_cut_outlasts_the_commit_of_an_earlier_write_back`.
For truncations: `a_hidden_callers_extension_beside_a_store_leaves_another_machines_later_write`, and `a_store_of_zero_counts_after_an_extension_while_another_call_has_the_inodes_lock`.

**Since then,** [page leases](../../decisions/page-leases.md) have replaced the handling of cached pages. That entry says what is left.
