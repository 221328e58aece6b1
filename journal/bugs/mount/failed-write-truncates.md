# A failed asynchronous write truncated its file

A failed asynchronous write cut off other machines' appends.

**Found by** the independent review of 4a7cdd4.

**How it showed.** One machine had a log of 4 KiB open, and another appended 400 KiB. The first then appended through `libaio` or `io_uring`, and got
`EROFS` or `EFAULT`. The log was 4 KiB again.

**Cause.** After an extending asynchronous write has failed, the kernel truncates the file to its own size (`fuse_do_truncate`). That `SETATTR` is the same,
bit for bit, as an `ftruncate`'s. After `EFAULT` or a kill, the mount has not even seen the write.

**Fix.** `quirks/ends.rs` keeps the sizes that the kernel may have read for a call that is still under way. A truncation to any other size is a program's.
One to such a size is obeyed only if `/proc` shows its caller in `ftruncate` (`quirks/attributes/intentions.rs`). Otherwise it resizes nothing: it succeeds if the size is right already, and is refused if not.

A hidden program's `ftruncate` is hardly ever refused so, because the kernel [follows](kernels-size-and-owner.md) other machines' changes. After each, the refresher takes the inode's lock, and the old sizes no longer count.

Lower and upper bounds on the size would not have done. A `stat` can raise the kernel's size between its read of that size and its request.

**Cost.** A read of `/proc` for an `ftruncate` to the present size. And `EINTR` or `ESTALE` for a hidden one to the size that the file has just had, while another machine is resizing it.

**A first fix guessed.** Before a program's truncation the kernel asks for `security.capability`, and before its own it does not, so that question counted as evidence. But a `getxattr` and a refused `chown` ask the same, and hidden
callers cannot be told apart. A rollback within 10 s of either was obeyed. That rule is gone.

**Tests.** `posix::stale_ends`, with both interfaces, and with a mount from which `/proc` hides every caller. In the random histories, a third of the processes
now read and write through `io_submit`, and some of their writes fail with `EFAULT`.
