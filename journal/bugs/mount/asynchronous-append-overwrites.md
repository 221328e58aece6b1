# An asynchronous append overwrote another machine's

`RWF_APPEND` through `libaio` or `io_uring` overwrote another machine's append.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** One machine appended to a file. Another, which had it open already, appended with `RWF_APPEND` through `libaio`, and its bytes took the place of the first's.

**Cause.** The kernel turns the flag into an offset, by its own size, and the request carries only the descriptor's flags (`fuse_write_flags`). `/proc` shows the flags
of a `pwritev2`, but not of an asynchronous call, nor of a caller that it hides.

**Fix.** Such a write is in doubt only if its offset is a size that the kernel may have had (`quirks/ends.rs`). The mount sends it as `WriteAtEnd`, which the leader
applies only if the file does end there, so that both readings are right. If not, the mount corrects the kernel's size and answers `EINTR`. When the call is repeated,
an append has a new offset, and a plain write is no longer in doubt. Most runtimes repeat it by themselves. An `open` for writing now gives the kernel the size, as one for reading did, and so does a file lock.

**What else was weighed.**
- *Only pushing each new size to the other machines.* That [has been built since](kernels-size-and-owner.md), and leaves just the writes that race with a change in doubt. But the kernel reads its size before it sends anything,
  and a paused machine wakes with an old size, so the refusal is still needed.
- *Reading `io_uring`'s flags from the caller's memory.* The program may have used the entry again.
- *Having the kernel repeat the call.* It rejects `ERESTARTSYS` from a mount, and an `io_uring` worker hands `EAGAIN` and short writes to the program.

That refused too much: see [plain-writes-refused](plain-writes-refused.md), which narrows it, and reads `libaio`'s flags after all.

**Cost.** A plain `io_uring` or hidden write at this machine's old end of a file, which races with another machine's resizing of it, gets `EINTR` once. `RWF_APPEND` to a hot log may need many tries. One more operation on the wire, and one more error.

**What is left.** With `O_APPEND` and an unseen `RWF_NOAPPEND`, a write is appended unless it is surely below the kernel's size. That overwrites nothing.

**Tests.** `posix::stale_ends`, and the random histories, whose asynchronous processes append with `RWF_APPEND`.
