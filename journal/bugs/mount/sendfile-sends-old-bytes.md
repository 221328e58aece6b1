# `sendfile` sent old bytes through a descriptor that stayed open

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** One machine sent a file, another overwrote it, and the first sent the old bytes again, for as long as nothing there opened the file or called `stat` on it.

**Cause.** `sendfile` reads through the page cache, and sends no request for a page that is there.

**Fix.** A push, for those readers alone. When `/proc` shows that `sendfile` or `splice` reads through an open file, the mount drops each of its pages again 20 ms after serving it. Until then it keeps back its answer to any recall of the file's lease,
so another machine's write does not start while the kernel has such a page. Nothing is renewed or polled, since no page outlives the lease that it was read under. The home now takes answers to recalls in any order.

That left busy files, which have no lease, pages that a mapping had read, and hidden callers. So a mount that has read a file through the page cache now also [watches](kernels-size-and-owner.md) it for every write, and drops all its pages at each notice.

**What is left.** A mount that is paused or cut off leaves its pages until it runs again.

**Cost.** `sendfile` reads from the mount every time, and a slow receiver can cause a page to be read more than once. The first write to a file that is being sent waits about 20 ms. A file's first read through the page cache takes a `stat`, and often a round trip for the watch. A mapped file is read again after each write elsewhere.

**Attacks.** With three processes sending a file without a break, and a fourth storing into it, no write elsewhere took over 0.2 s. A page that one of them read between the recall and the write had no lease, and could be seen just after the write, until the watch closed that.

**Tests.** `sendfile_through_a_kept_descriptor_sees_another_machines_write` and `sendfile_through_a_read_only_descriptor_sees_each_overwrite_of_a_busy_file`.
