# A prefetch of a file that was open only to write hung the whole mount

**Found by** a model's check of a record of calls on real mounts.

**How it showed.** Any user's `posix_fadvise` with `POSIX_FADV_WILLNEED`, beside another machine's appends, stopped every call on the mount for good.

**Cause.** If nobody had a file open to read, the mount raised its size on the thread that runs all tasks, since no page should be locked. But a prefetch needs
no right to read. The raise waited for its page, and the page-in for that thread.

**Fix.** Every raise is made on a thread apart. A page-in through a write-only descriptor is refused, so that such a file has no pages either.

**Cost.** A machine that only appends needs two more switches of thread for each notice. An append beside it went from 1.4 ms to between 1.6 and 1.8, in two runs on a busy machine
that also added the fence.

**Test.** `a_prefetch_through_a_write_only_descriptor_holds_up_no_raise`.
