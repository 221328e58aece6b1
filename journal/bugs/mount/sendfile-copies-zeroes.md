# `sendfile` sent zeroes and sizes that a file never had

**Found by** the independent review of 4a7cdd4.

**How it showed.** About one `shutil.copyfile` in 500 of a log that another machine was growing held zeroes. After a resize elsewhere and an append here, `sendfile` ended at a size that the file never had, and the histories' model had been loosened to allow that.

**Cause.** `sendfile` sends cached pages as far as the kernel's size goes, and the kernel fills the last page up with zeroes. There were five ways for the size to get ahead of that page.

| The way | The fix |
|---|---|
| The size rose, by a `stat` or a write, while the old last page was cached | Every rise first drops that page. A read that is under way, and ends below the new size, is made again |
| `filemap_splice_read` takes its pages and only then reads the size. A thread that has just read a page wakes the notifier as it unlocks it, and can lose its processor to it | After the drop the mount waits 1 ms, and until the thread that read the page has run on |
| A reply with a larger size makes the kernel zero the rest of that page in place, although the page may be newer by then | For a file with cached pages the size is raised before the reply, which the kernel then discards |
| The same in the reply to a `truncate`, `chmod` or `utimes` here, which the kernel never discards, if it brings news of another machine's growth | The size is raised before that reply too. Reads of the last page do not wait for the reply meanwhile, since the raise waits for them |
| After a truncation elsewhere a read stops short, but the kernel keeps its size if a write has finished meanwhile. An append even raises it | Such a read is answered only once the refresher has lowered the kernel's size, and has seen it so. It first waits for an appender to wake |

After growth elsewhere an append left the size too small. The mount now raises it before the reply, if the file is open for reading here.

A refusal cannot work. `shutil` falls back only if the first call fails, and a page that is cached causes no request that could be refused.

**What is left** needs a kernel with full preemption. A thread that found the old last page in the cache sent no request, so the mount cannot wait for it. If it loses its processor for over 1 ms within the few instructions before it
reads the size, it still sends zeroes. With `preempt=none` or `voluntary` it cannot, because `filemap_splice_read` does not sleep there. Filling the old page first would not help: the one notification that writes to a page raises the size
before it copies. Only a kernel that splices a direct-I/O file without its cache closes this. It has never been seen. A test in which a real-time thread took the sender's processor could only be run with `preempt=none`, where it passed, so it showed nothing and was not kept.

As on a local disk, a truncation zeroes the part of a page that a pipe still refers to.

**Cost.** A `stat`, lookup or write that extends a file whose last page has just been read through the cache takes a millisecond or two longer, and up to 0.4 s if the reader is starved of processor time. An append behind another machine's costs a notification if the file is open for reading here.

**Tests.** In `posix/stale_copies.rs`: `the_last_page_of_a_growing_file_shows_no_zeroes_below_the_kernels_size`, `a_change_of_attributes_here_zeroes_nothing_that_another_machine_has_just_appended`, `sendfile_sends_no_zeroes_for_what_another_machine_has_cut_off` and `sendfile_sends_what_the_file_holds_after_a_resize_elsewhere_and_an_append_here`.
The histories' model is strict again about the length.

**Since then,** [page leases](../../decisions/page-leases.md) have replaced the handling of cached pages. That entry says what is left.
