# A ring's linked entry passed for the plain call before it

**Found by** a model's check of a record of calls on real mounts, at a5b8f1ed.

**How it showed.** With no fault, one machine appended through `io_uring`, with `O_DIRECT` and `RWF_APPEND`, behind a linked timeout. Meanwhile it wrote to a pipe.
That overwrote 607 of another machine's 1,440 acknowledged appends. In the same way a linked read passed the fence and found an old end, and another mixed two versions.

**Cause.** A ring runs such an entry on its own thread, as that leaves whatever system call it is in. `/proc/TID/syscall` still shows the finished call.
The mount took a `write` to the pipe for the request's own call, saw no `RWF_APPEND` in it, and wrote at the kernel's old size.

**Options.** Each of the twenty places that ask for a thread's call could compare descriptors and buffers. Two did so already, and the others had forgotten.
A path call has nothing to compare.

**Fix.** Every look at a call reads the thread's stack in the kernel too. Under `task_work_run` the caller counts as hidden. That covers all those places, and the keeper.

**A slip.** A thread that wakes between the two reads shows no stack, and the keeper did not look again. That would explain why a plain read on a killed mount once
got `EIO` for `ENOTCONN`, in `the_others_carry_on_as_clients_are_killed`. The keeper now waits for it, as the mount does.

**Cost.** A second read from `/proc` for each look, and so for each append. A kernel without `CONFIG_STACKTRACE` shows no stack, and keeps the bug.

**Tests.** `posix::linked_rings`. Both tests failed without the fix.
