# A `link` got a false `ENOENT`

The kernel subtracted one `unlink` twice, and refused a `link`.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** A file had two names, in two directories. One program removed the first, one linked from the second, and two called `fstat`. Of 300 links, 2 got `ENOENT`.

**Cause.** The kernel subtracts an `unlink` from its copy of the count when the caller wakes (`fuse_entry_unlinked`). A `stat` that was answered between the commit and that moment had already lowered the copy,
which so reached zero, and `vfs_link` refuses that without a request. The mount corrects the copy in a `link`'s lookups, but this `link` was past them, and waiting for the file's lock.

**Fix.** A reply whose count lacks a link that this machine is removing waits until the remover has woken (`quirks/attributes/links.rs`). The kernel then discards the reply as overtaken, or has subtracted before it.
A caller outside the mount's PID namespace cannot be seen to wake, but it has a node for each name, so no count is shared.

**Cost.** Such a `stat` waits for the `unlink`'s answer, and reads `/proc` unless the remover has made another call. A file with one link is never held up.

**Test.** `posix::stale_copies::the_kernel_subtracts_an_unlink_once_while_others_stat_the_file`. Without the fix, the copy was zero after about one `unlink` in five.
