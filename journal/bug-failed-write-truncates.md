# A failed asynchronous write truncated its file

**How it showed.** One machine had a log of 4 KiB open, and another appended 400 KiB. The first then appended through `libaio` or `io_uring`, and got
`EROFS` or `EFAULT`. The log was 4 KiB again.

**Cause.** After an extending asynchronous write has failed, the kernel truncates the file to its own size (`fuse_do_truncate`). That `SETATTR` is the same,
bit for bit, as an `ftruncate`'s. After `EFAULT` or a kill, the mount has not even seen the write.

**Fix.** `quirks/ends.rs` keeps the sizes that the kernel may have read for a call that is still under way. A truncation to any other size is a program's.
One to such a size needs evidence (`quirks/attributes/intentions.rs`):

- If `/proc` shows the caller, it must be in `ftruncate`.
- Otherwise the truncation must have been announced. Before a program's truncation the kernel asks for `security.capability`, and before its own it does not.
  That covers `io_uring`'s workers and callers in other PID namespaces, with no help from `/proc`.

Without evidence the mount changes nothing. It answers with the attributes if the size is right already, and with `ESTALE` if not. The kernel ignores either.

Lower and upper bounds on the size would not have done. A `stat` can raise the kernel's size between its read of that size and its request.

**Cost.** A read of `/proc` for an `ftruncate` to the present size. And one false `ESTALE`, which SEMANTICS.md states: after `fallocate` or a copy, the kernel
announces nothing until it next takes attributes.

**Tried against the fix.** Each of 19 calls was followed by another machine's append, and then by a failing write or an `ftruncate`: as root and as a user, seen and hidden. Two of them fooled a mount that cannot tell its
callers apart. A `getxattr` for the length of `security.capability`, and a refused `chown`, look like an announcement, which then lasted for as long as the kernel kept the file. It now lasts for 10 s. Within that time
a hidden caller's rollback is still obeyed, since both requests are the same as an `ftruncate`'s. `a_stray_question_about_capabilities_excuses_no_truncation` shows that, and is expected to fail.

**Tests.** `announcements::tests`. `posix::stale_ends`, with both interfaces, and with a mount from which `/proc` hides every caller. In the random histories, a third of the processes
now read and write through `io_submit`, and some of their writes fail with `EFAULT`.
