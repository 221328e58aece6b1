# Mounting as `fuseblk`, so that `syncfs` waits

Status: current.

## The problem

`syncfs` and `sync` started the write-backs of stores into mappings, and returned at once, even on a paused mount. A crash just then lost stores that a program took for saved.
The kernel sends `FUSE_SYNCFS` only to a `fuseblk` mount, or to one that has taken `FUSE_HAS_SYNCFS`. Linux 7.3 does not offer that.

| Option | Verdict |
|---|---|
| Wait for the kernel's flag | What we did, twice. It leaves a known way to lose data |
| Refuse the call | It sends no request |
| Hold its write-backs | It waits for none |
| **Mount as `fuseblk` where the flag is missing** | Chosen |

Each mount attaches a loop device of one page, marked to be cleared at its last close. So no exit can leak one. Its source stays `sixfold:VOLUME`, since the mounting
thread works in a scratch directory where that name is the device. A mount that gets no loop device refuses to start.

## The last request

Whoever lets go of a `fuseblk` file system last sends `FUSE_DESTROY`, and waits for the answer even after `SIGKILL`. Meanwhile it has a lock that the whole machine's `sync` needs.

| Who is last | Without a cure |
|---|---|
| `umount`, even with `-l`, of a paused mount | It waits until the mount goes on. That is why the first attempt was shelved |
| The mount itself, killed with its keeper as the last process of its mount namespace | It waits for ever. A toy server showed that at the first try |

The second is an ordinary `docker kill`, and we had not foreseen it. An exit defers its closes, and runs the deferred work last in, first out. So the namespace is torn down while the device is still open.

We had looked for a way for the keeper to answer, and there is none, since it would take a paused mount's other requests too. The cure is that nobody else is last.
The mount keeps a detached copy of itself, the **pin,** until it is unmounted, so `umount` returns at once. And each table of descriptors that has the device
also has the mount namespace open, so that is torn down only after the device's close.

A private mount of a volume that has left its path is made through the loop device too. So the mount keeps that open, or its number could pass to another volume.

The keeper aborts a dead mount's connection after 3 s, which ends both kinds of wait. We thought that it needed no change. But when 600 mounts were stopped, one of the
first 128 outlived `SIGKILL`, in 2 of 2 runs. We have no stack of it. By reading, the keeper's signal comes when one certain thread has ended, and that thread may be the one that waits.
So the keeper now also takes the end of a pipe for the mount's death. Since then, 3 of 3 runs have left no process and no loop device.
In a fourth, tests had copied the mount namespace, and kept 576 devices and keepers until they ended.

The pin at first looked at its path after each change of the table of mounts. That makes a mount busy for a moment, which could fail an `umount`. It now asks `statmount`.

600 mounts start in 7 s, against 5 s, and a `sync` beside them takes 0.2 s either way.

## A `syncfs` that waited for itself

On a mount that was covered or had left its path, a `syncfs` with unsaved stores did not return: 2 of 2 tries were still waiting after 12 s. The call holds the superblock's lock, and
the thread that was to write the pages back needed that lock to make its private mount. The machine's `sync` would have hung with it, and a kernel with `FUSE_HAS_SYNCFS` has the same lock.

The pin is no way in, since it is gone after `umount -l`. But no page is served before the keeper has a spare, and the thread that sends spares keeps a private mount for as long. The others now borrow that one.

## What it costs

| Call | Waits |
|---|---|
| `syncfs` of the mount, and the machine's `sync` | While the mount is paused. For 3 s after it is killed, and through `killed-keeper-hang`. In an outage only for unsaved stores, as `fsync` does |
| `syncfs` or `fsync` of any other file system | Never |
| `umount` | Only for the last bind of a paused mount whose first mount point has gone |
| The last `close` or exit after `umount -l` | While the mount is paused, if it had run since the unmount |

`umount -f` ends them all. With `FUSE_HAS_SYNCFS` the first row is the same.

With all servers paused, a hard mount answered `syncfs` within 10 ms, with clean mappings too. `blkid`, `partx`, `blockdev --flushbufs` and `losetup -d` on the device left the mount working.
No udev and no real shutdown were tried. A shutdown kills the mount or its keeper, which ends the wait.

The type becomes `fuseblk.sixfold`, which tools may take for a local disk. `df -l` does not, and `lsblk` lists it. A container needs loop devices.
Its `read_ahead_kb` moves to `/sys/class/bdi/7:N-fuseblk`. The name without that ending is the loop device's, so an old script writes there with no error and no effect.

Before Linux 6.18, each `close` on a `fuseblk` mount also waits for its `RELEASE`, unless the cure has been taken back to that kernel. The keeper closes files for a mount that may be paused, and we have no such kernel to try. So those kernels keep the type `fuse`, and their `syncfs` does not wait.
