# A fence keeps reads from old sizes, and no size is raised for that

Status: current.

A mount that may have missed a change makes its kernel's reads wait, through fanotify. Until now it added 4 GiB to the size of every file that was
open to read. [The rules](../../docs/design/notices.md#the-turnstile) are in the manual. The price is that only root can mount.

## The problem

`sendfile`, `splice`, `copy_file_range` and asynchronous reads stop at the kernel's size, and send no request. The raise made them ask, but every other
user of that size got a false one. Models that tested real mounts found these, on Linux 7.3:

| Case | With the raise | With the fence |
|---|---|---|
| A seek to the end and a write, after a cut of 1.5 s with 64,000 files open | 16 of 16 landed 4 GiB too far, after up to 24 s | None, and the slowest took 0.1 s |
| A seek to the end on a mount that is being killed | 16 of 16 were 4 GiB too far, at the first kill | None in 8 kills |
| Appends to 400 logs in a cut of 2.5 s | 144 positions were 4 GiB too far | None |
| An unlock at 5 GiB in a gap of 2 s | `ENOLCK`, and the range stayed locked | Works |
| 7 s into a gap on a `hard` mount: `fflush`, an append under `ulimit -f`, a lock from the end | `EINTR`, `SIGXFSZ`, `ENOLCK` | All work |
| `sendfile` and mappings on a paused mount | The old end, and old bytes | They wait |
| A load on a killed mount, behind a page that was being read | An old byte | `SIGBUS` |

The raise also took work for each open file, within 50 ms, from a process that might not be running.

## The options

| Option | Verdict |
|---|---|
| Have the kernel ask for the size | Tried on a toy file system in seven modes of caching. None does for appends and `copy_file_range` |
| Abort the connection, or mark the inode as bad | Tried. `sendfile` still gives the old end, and mappings old bytes |
| `FAN_PRE_ACCESS`, which would also stop writes | FUSE refuses it |
| `FAN_ACCESS_PERM` on the file system, idled by an ignore mask on the same mark | It worked on the toy. But removing the mask takes a path, and a descriptor that is kept for that makes `umount` fail. One on a private copy of the mount would keep the file system alive |
| The same, with an ignore mark on each inode | Each file's first read would cost five more requests, and shutting would again take work for each file. Not built |
| **The same, with an ignore mark on each mount point** | Built. `FAN_MARK_FLUSH` removes them all, and names no path. The read that next waits brings the path by which its mount point is exempted again, so binds and overlays need no search |

## How it is worked

- **A timer, and no message, shuts it.** The mount keeps putting off a `timerfd` that it shares with its keeper. The time is the first end of any vouch,
  which is cheaper to know than each reference's third. So one dead server shuts the fence for a moment, which costs one read its detour.
- **The keeper asks through the file system.** Each event comes with an open file, and an `ioctl` on that is the question. So there is no second
  channel, and `hard` mounts, logging and errors work as for any request.
- **The keeper is told every run of pages.** At first it knew only how far each file's pages reached, which [was not enough](../bugs/mount/gaps-in-the-fence.md).
  It splits any drop that takes over 1 ms, and so gets past locked pages.
- **The keeper leaves every mount behind as it starts.** It outlives a dead mount, and would otherwise keep a container's namespace, and so that mount, alive.
- **The gate stays for gaps.** Without it, an append to a file that is also open to read would lose the right position that it gets today.

## What it costs

- Only root can mount, and not in a user namespace. The kernel needs `CONFIG_FANOTIFY_ACCESS_PERMISSIONS`.
- Each mount takes one of root's fanotify groups. The default of 128 limits the mounts of one machine, so the package raises it.
- A cached read of 4 KiB took 9 to 10 µs before, and takes 10 to 11 with the fence open. While it is shut, a read sends three more requests, and takes 134 to 159 µs.
  Those are medians of two runs, with the `dev` profile on four cores of a busy machine.
- While one set is down and a file of it is open to read, every read on that mount takes the detour.
- In an outage, `sendfile` now fails after 5 s, as `read` does. Its page-in used to wait for 60 s.
- A load beyond the last known end gets `SIGBUS` at once on a mount that is cut off. With the raise it waited.
- A plain read through an old descriptor of a dead mount gets `EPERM` in place of `ENOTCONN`, unless some read came in the first 3 s.

## What is left

- **Writes are not fenced.** An append that begins on a mount which has missed a new size leaves a position that counts from the old one.
  That is the known issue `append-in-a-gap`, which [we have failed to fix](append-positions.md).
- **`copy_file_range` cuts its length before it waits.** A short count is allowed, and a false zero is refused with `EAGAIN`. That refusal misses a hidden
  caller, and one that loses its processor between those two steps until the size has risen.
- **A keeper that is stopped with its mount** shuts nothing. One that is killed with it takes the fence along. A paused virtual machine is like the first for a moment.
- **A paused mount with stores in about 1,000 pages keeps some pages under exclusive leases,** since each such page holds one of the keeper's threads. Their programs are [now halted](ways-to-pages.md).
- If the keeper loses its processor just as it opens the fence, and for long enough that the fence should be shut, a read can slip through before it looks again.
