# Checking permissions on a hot inode

## The problem

We counted the messages that servers got from one group of 40 clients at `peak`'s pace. Of 5,900 relays a second, 2,151 were
stats of directories and 624 stats of files, though programs made only about 60. The rest were the kernel's. It asks for a
directory's attributes at each step of a path and again before a rename, and for a file's twice in an `open`, only to check
permissions. A hot inode cannot be cached, so each was a round trip: more than half of a rename's, and two for each hot
write that opens its file first. Those writes set the p99.

The mode, owner and group of such an inode hardly ever change. Its times and size never stop.

## Options

| | |
|---|---|
| Check permissions in the mount | The kernel would check nothing on a name that it remembers, so only directories open to all could be lent. We would also have to find out each caller's groups and capabilities, and a mistake is a hole. Not built. |
| Coarse times for directories, lent for one tick | It spares only the repeats within a tick, and breaks programs that watch a directory's mtime. Not built. |
| Answer from memory, and have the rename verify it | Nothing follows a refusal or an `open` that could verify. Not built. |
| **A permit for the mode, owner and group, and a look at why the kernel asks** | Chosen. |

**The permit** rests on the side lock, which a directory's name already had. A client shares that lock and then has the inode
count one more permit. A `chmod` or `chown` of an inode with permits is refused with the count, takes the side lock, and comes
back with the count. We first meant to use an intent, as moves do. A count is less code, and leaves nothing to tidy.

**Why the kernel asks** is not in its request. A lookup needs no answer to that, because a `stat` always asks again. For the
rest, the mount reads `/proc/THREAD/syscall`, and only for a hot inode. It is not pretty. But every doubt falls on the slow
side: a mount that may not look, or does not know the call, makes the round trip as before.

## What it gave

The same group, before and after, on one machine. Counts do not depend on how busy that was.

| Relays a second | Before | After |
|---|---|---|
| stats of directories | 2,151 | 92 |
| stats of files | 624 | 313 |
| all | 5,900 | 3,500 |

[peak.md](peak.md) has the timings, together with the changes that came with this one.

## What it costs

- A `chmod` or `chown` of an inode that has ever been hot takes two more round trips, and waits out a dead client's lease if
  that had a permit. On a directory it may also wait 0.4 s for a loan of its name.
- Files opened for reading still make one round trip, because they may be mapped, and a mapping ends at the size that the
  kernel has.
- A mount by an ordinary user cannot read other programs' system calls where Yama forbids it, and gains only on lookups.

## How it is checked

One seed in eight of the simulator mixes changes of group with glances, which must be linearizable. Two planted bugs, a change
that skips the side lock and a permit that outlives its tenure, fail at seeds 84 and 170. `posix::hot` does it through mounts.
