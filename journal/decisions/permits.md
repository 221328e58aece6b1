# Checking permissions on a hot directory

Status: current.

Checking a hot directory's permissions without a round trip.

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

**The permit** rests on the side lock, which a directory's name already had. A client shares that lock and then has the directory
count one more permit. A `chmod` or `chown` of an inode with permits is refused with the count, takes the side lock, and comes
back with the count. We first meant to use an intent, as moves do. A count is less code, and leaves nothing to tidy.

**Why the kernel asks** is not in its request. A lookup needs no answer to that, because a `stat` always asks again. For the
rest, the mount reads `/proc/THREAD/syscall`, and only for a hot directory. It is not pretty. But every doubt falls on the slow
side: a mount that may not look, or does not know the call, makes the round trip as before.

## Files had permits too, and that was wrong

At 23168e3 a hot file's lookup, and the check in an `open` for writing, were answered from its permit with the size that the
client had last seen. That took both round trips out of a write that opens its file first. We had reasoned that an old size
did no harm, since the kernel asks again before it shows one. An independent review found what we had missed: the kernel
installs every size that it is given, and then *discards* the answer to any request that began before that. With one thread
looking the file up, 66 and 155 of 500 `lseek`s to the end were stale in another, and 12 and 24 of 500 `sendfile`s came short.

We looked for a way to keep the gain. Pushing the true size in with a `STORE` notification makes the kernel discard the new
mtime instead, and with it the cue to empty its page cache. So files get no permits, and a write that opens a hot file is
still four round trips. With fresh answers the same race remains within one round trip (2 and 10 of 500 seeks, and no short
`sendfile`). It is older than permits, and [docs/guarantees.md](../../docs/guarantees.md) now owns up to it.

The review also pointed out that before Linux 5.7 a look at `/proc` can wait for the very thread that waits for us. The mount
now looks only on 5.11 and later.

## What it gave

In the same group of 40, stats of directories fell from 2,151 relays a second to 92. A rename is now two lookups, an intent and a
commit. [peak.md](../experiments/peak.md) has the timings, together with the changes that came with this one.

## What it costs

- A `chmod` or `chown` of a directory that has ever been hot takes two more round trips. It may also wait 0.4 s for a loan of
  the directory's name, or for the lease of a dead client that had a permit.
- A mount by an ordinary user cannot read other programs' system calls where Yama forbids it, and gains only on lookups.

## How it is checked

One seed in eight of the simulator mixes changes of the top directory's group with glances, which must be linearizable. Two
planted bugs show that this bites: a change that skips the side lock, and a permit that outlives its tenure. `posix::hot` does
it through mounts.
