# `sendfile` sent old bytes through a descriptor that stayed open

**How it showed.** One machine sent a file, another overwrote it, and the first sent the old bytes again, for as long as nothing there opened the file or called `stat` on it.

**Cause.** `sendfile` reads through the page cache, and sends no request for a page that is there.

**Fix.** A push, for those readers alone. When `/proc` shows that `sendfile` or `splice` reads through an open file, the mount drops each of its pages again 20 ms after serving it. Until then it keeps back its answer to any recall of the file's lease,
so another machine's write does not start while the kernel has such a page. Nothing is renewed or polled, since no page outlives the lease that it was read under. The home now takes answers to recalls in any order.

**What is left.**

- A file that others have changed within the last second has no lease, nor has one whose lock this mount holds. Its pages go a millisecond or two after their reader has run, and a write that returns within that time can be missed.
  Leasing such a file on request would close most of that, but would let any reader delay every append to a hot log by 0.6 s.
  A [watch](bug-kernels-size-and-owner.md) now closes it for a write that changes the size, and for a file that is open here for reading and writing. Dropping a reader's pages at each notice too has not been tried.
- A mount that is paused within those 20 ms leaves its pages until it runs again.

**Cost.** `sendfile` reads from the mount every time, and a slow receiver can cause a page to be read more than once. The first write to a file that is being sent waits about 20 ms.

**Attacks.** With three processes sending a file without a break, and a fourth storing into it, no write elsewhere took over 0.2 s. A page that one of them read between the recall and the write had no lease, and could be seen just after the write.

**Test.** `sendfile_through_a_kept_descriptor_sees_another_machines_write`.
