# A store of the value that an old page showed was dropped

**Found by** the independent review of 4a7cdd4, which foresaw it as a limit of the fix that it proposed for [write-backs](write-back-undoes-a-write.md).

**How it showed.** One machine had a byte `a` mapped. Another wrote `B` there. The first then stored `a` and called `msync`, and the file still held `B`.

**Cause.** A write-back commits only the bytes that differ from the page's [twin](write-back-undoes-a-write.md), and the kernel says no more than that a page is dirty. The page was old, so the store changed nothing in it.

**Fix.** Such a page no longer outlasts the write. A mount [watches](../../../docs/design/notices.md) its open files, and now drops the pages of those that are open for reading and writing before the other machine's call returns.
A store that still finds the old page was made while that call was under way, and counts as having come first. Three more ways to meet an old page are closed:

- A `read` can find the new bytes before the notice has come. It compares them with the twins, and drops the pages that differ before it returns.
- A write-back does not wait for watchers while its own mount is dropping pages for one of them. `msync` and `fsync` now wait in its place.
- This machine's own `write` made the kernel drop the pages only under that name of the file. The mount now drops them under every name, after the commit.

**What is left.** Nobody waits for a mount that is paused, cut off or over 0.6 s behind, and its programs can store meanwhile with no request. To close that, a dead machine would have to stop the file's writers for good,
or the kernel would have to expire pages. Three windows of milliseconds also remain: the storing program has heard of the write from a third machine's read, or it follows a `munmap` whose write-back did not wait,
or its own machine is in the middle of a truncation, during which the kernel writes no page back. A file lock closes them all.
Refreshing pages in place would not help a mount that is not running. Nor can a write-back commit the whole page when in doubt: a store of the old value and no store at all give the mount the same bytes, and the one needs the opposite of the other.

**Cost.** A file that is mapped and open for writing is written back and read again at each change by another machine, and that change waits for it. Each `fsync` is a request, where the kernel used to answer by itself.
The drops are one more way to lose [direct I/O that the mount cannot see](read-into-mapping.md).

**Attacks.** The calls of `posix/exerciser.rs` agreed with the model for 1,500 steps through three lasting mappings, with `msync` and no lock. Before, that run failed. Fifteen processes on three mounts stored,
wrote, locked and truncated in one page for 15 s, and lost nothing. With the truncations, on a busy machine, calls took up to 2 s and each mount once missed its 0.6 s: a drop waits for a write-back, which the kernel holds
during a truncation, which waits for the other machines. Such waits now end after 50 ms, which doubled the throughput of that run. The rest of those stalls had [another cause](racing-truncations.md).

**Tests.** The `a_store_of_the_*value*` tests in `posix/mappings.rs`. Four failed before, and the one that pauses its mount shows what is left.

**Since then,** [page leases](../../decisions/page-leases.md) have replaced the handling of cached pages. That entry says what is left.
