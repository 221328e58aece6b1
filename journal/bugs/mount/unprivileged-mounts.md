# A mount that could not see a call, or reach a node, guessed

**Found by** models that read the manual's exceptions, and that ran 32-bit programs on real mounts.

| How it showed | Cause | Fix |
|---|---|---|
| A 32-bit program's plain `write` got `EINTR` beside another machine's, and `stdio` then drops its buffer. After a cut, its `copy_file_range` gave 0 at the old end, and its lock from `SEEK_END` covered other bytes | The mount took any call from a low stack for hidden, since `/proc` does not say how it is numbered | The thread's stack in the kernel says so, and `quirks/i386.rs` translates the call |
| The same for every other user's calls, on a mount in a container | It lacked `CAP_SYS_PTRACE` | Such a mount is refused |
| The same for a caller that got no processor for a second | `/proc` shows only a sleeping thread's call, and the mount gave up after 1,000 looks | It waits without a bound, if the thread must be waiting for its answer |
| `getcwd` showed a moved directory's old place | Without `CAP_DAC_READ_SEARCH`, the mount could be [barred from the new one](deep-move.md) | Such a mount is refused |

With that went the hidden directory in which each node had its number for a name, and the refresh of a directory by its path.

**Cost.** A container that mounts needs two more capabilities. A look at a 32-bit call reads two files of `/proc` in place of one.

**Not done.** The two bytes before the program counter would also tell the numbering. But a read of the caller's memory can wait for the mount.
The 32-bit calls of other processors stay hidden, since we cannot test them. So do all 32-bit calls on a kernel that shows no stacks.
A 64-bit program that makes a 32-bit call from high addresses is still taken at its word.

**Tests.** `posix::i386` and `a_mount_that_lacks_a_capability_is_refused`. They were not run without the fix, but the finder's scripts failed there. The starved caller has none.
The tests of hidden callers used to take a capability away or lower the stack. They now confine the mount with Landlock, or cover the thread's file in `/proc`.
