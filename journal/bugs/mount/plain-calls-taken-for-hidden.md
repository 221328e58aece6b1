# Plain calls were taken for hidden ones

**Found by** [an independent attempt](../../experiments/breaking-the-mount-of-0.3.md) to break [the refusal of rings](../../decisions/refusing-rings.md). It asked in which ways a look at a caller can give nothing.
There were two besides a ring: the look takes over 5 s, or the thread is in no system call.

**A slow look.** A long write's buffer was a mapping on another mount, which was paused for 7.5 s. Sixteen threads read callers' memory, and each such write kept one.

| The call | Before | Now |
|---|---|---|
| That write | `EFAULT` | It ends short at a stripe's edge. The kernel itself waits for the memory when the program goes on |
| Any long write, once sixteen were waiting | `EOPNOTSUPP`, for 33 of 80 and for a bystander | There are up to 512 threads. Beyond those it gets `EINTR`, which programs repeat |
| A `read` into a shared mapping meanwhile | **Success, with its bytes lost** if the file was mapped again. The look that gave nothing counted as one that had found no mapping | It is saved, or beyond 512 gets `EINTR` |
| A loop device's write meanwhile | Refused, by the code. We did not try it | That look reads no memory, and no longer queues with those that do |

**A fault.** EROFS reads an image without a loop device, on the thread that has faulted. `/proc` shows no call for that thread. So a program in an image on the volume got `SIGBUS`
as soon as anything on the mount had a mapping to store into. A thread with `handle_mm_fault` on its stack now counts as the kernel's own, since the request of a fault means just what it says.

**What we did not build.**

| Option | Why not |
|---|---|
| Wait for the memory without a limit | The kernel would wait as long for the next piece, but it can be killed there, and a request that the mount has taken cannot. The limit also ends any circle through the inode's lock |
| Commit the whole piece, and go on | It can end inside a stripe, which is the tear that the look prevents |
| Forget the call after a slow look | Its next piece would pass for a first one, and the call's bytes would be counted from there |
| A thread for every look | A user can keep a fault waiting for good, and then make another |

**What is left** is the known issue `slow-buffer`. Such a write tries twice, so it returns after 10 s.

**Tests.** `posix/slow_buffers.rs`, and the one with an image in `posix/rings.rs`. All three failed before.
