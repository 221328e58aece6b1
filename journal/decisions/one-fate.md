# A machine's mounts share one fate

Status: current.

It widens [a lost lock is a crash](lost-lock-is-a-crash.md) from one mount to all the mounts of a volume on a machine.

## The problem

A job can lock a file through one mount and write through a second, as with two `subfolder` mounts. At b0e84e99 the second guessed which processes worked for
a dead mount's holder, and refused only those. On real processes, a job overwrote the next holder's bytes in four ways: by locking another byte first, through an unrelated
helper, by a store into a mapping, and simply when the first mount was paused and not dead. The guess also refused a script that had rightly locked again with `flock(1)`.
And with `kill-on-lost-lock`, a successor killed programs that had only opened the file.

## The options

| Option | Verdict |
|---|---|
| More guesses about processes | Each had added a case and left one. A holder may ask any server on its machine to write for it |
| The lock outlives its mount's process | It misses a paused or cut-off mount, and a crashed holder's lock must be free within 10 s |
| Refuse a second mount on a machine | The least code, but two `subfolder` mounts are a plain use |
| **Each mount publishes until when its locks stand, and the others are fenced by that** | Chosen. A mount that is paused, cut off or dead need do nothing: its time passes |

We had [turned this down](../bugs/file-locks/new-mount-misses-a-lock-holder.md) for two reasons. One was that `sixfold dev` plays several machines on one, which a name for each mount solves.
The other was a look at `/proc` for each change, which was only needed to spare bystanders.

## What a first prototype lacked

It had a thread that published five times a second, and passed the four scripts. Reading it against the rules of the fence showed these gaps.

- **Bad news must not wait for a tick.** The client already kept the earliest time at which any lock could lapse, and lowered it at each grant and each stop. That very value is now published, so no thread is needed.
  Good news comes with the renewals, once a second. The last unlock is published at once, or a pause just after it would have stopped the others.
- **A serial that is given up lapses before its published time.** We first meant to wait 3 s, as for the mount's own changes. That is too short, since a neighbour's call may sit in its queue with a permit that
  runs to the old time, up to 6.7 s ahead. So such a permit lasts only 4 s, and a client with neighbours waits that long.
- **An outage is no loss.** The prototype failed every call after 5 s, which would have ended a `hard` mount's jobs whenever its neighbour held a lock. The slot now names the locked file, and so its set, and the wait begins anew when that set returns.
- **A running program's own pages must not wait.** Each fault would have taken 5 s before its file was found unchanged.
- **A virtual machine's clock may stand still.** Each client makes up for that by itself, so times are published on the machine's clock. For 6.9 s after a stop, the reader counts it against every published time.
- **A dying process unlocks its slot and its list in no fixed order.** A neighbour that saw the first and not the second would have found no dead list, and cleared the slot. So a list names its slot.
- **A mount in a container cannot see the holder,** and would have cleared the slot for everybody. If the dead mount had another PID namespace, such a mount now waits until nothing uses the dead one.
- **The page could lie in `/dev/shm`,** where any user can take its name first. It is only in a directory of root's in `/run`, and a mount that cannot have it does not start.

A descriptor in flight used to count only in the sockets of the taker's process group, so one that was on its way to another job was missed. It now counts in any process that has the volume in its table of mounts.

## What it costs

- A next holder on the same machine gets `EIO` until the old job has let go. So do strangers that have the file open on a dead mount, and nobody is killed for a dead mount's lock.
- A mount that is paused or cut off for over about 2 s while it has a lock holds up its neighbours' changes, and after 5 s more they fail, even if nobody wants the lock.
- With four servers, a lock that is in doubt cannot be renewed. Its own mount still reads, by finding it in place. Its neighbours cannot.
- Each request reads one word for each mount that the machine has had. While a neighbour has a lock, each change takes a permit.

A machine here is one kernel's clock and one `/run`. A job that writes through another machine is beyond any file system. A `read-only` credential publishes nothing, since a writer may oust its locks at any time,
and [their loss binds only their session](../bugs/file-locks/ousted-reader-stops-mount.md).

**Tests.** `posix::neighbours` on real mounts, and `tests::neighbours` in the crate `fuse`.
