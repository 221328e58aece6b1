# File locks that are lost

Status: superseded by [A lost file lock is a crash](lost-lock-is-a-crash.md), which keeps its tokens and serials.

Fencing a machine that has lost a file lock, and freeing a lock whose unlock cannot be saved.

Outside testing of `44b5a01` found five faults in `flock` and `fcntl` locks, and one of them lost data.

| Recipe | What happened |
|---|---|
| Mount A holds two ranges and is paused. B takes the first and writes. A wakes with an unlock of the second range and a write in its queue. | A's write overwrote B's. |
| A takes a `flock`, is cut off from two servers, and closes the file. | B waited for as long as the cut lasted. |
| Lock through an `O_WRONLY` descriptor, fork, and close in the parent. | The lock stayed. |
| Unlock every other byte of a locked range. | The list in the head passed its limit of 4,096. |
| `F_GETLK` with several locks in the way. | It gave the one that was taken first, and not the lowest. |

[The protocol](../../docs/design/file-locks.md) has the rules that we ended with.

## Fencing

Each change named the owners that its client was *sure* held a lock, and was refused unless they did. An owner was unsure while an unlock was
on its way, because otherwise a change that its own unlock overtook would have been refused for no reason. So during any unlock, even of
another range, that owner fenced nothing.

We weighed three ways to close that.

- **Keep naming the owner during a partial unlock.** That mends the recipe only. The kernel's owner is the same before and after a loss, so a
  queued write could still pass the check on the strength of a lock that was taken later.
- **Make unlocks wait for changes, and changes for unlocks.** Nothing overtakes, so a refusal is final. But fencing covers a whole machine, so
  every writer on it would wait for every other process's unlock.
- **Give each unbroken spell of holding a token of its own,** as NFSv4 does with a stateid, and always name it. We chose this. A change that
  is refused waits for its client's unlocks in flight, and tries again only if such an unlock found its locks still in place.

The client now also remembers which bytes each program holds. Before, only an unlock of the whole file ended a loss, so a program
that unlocked exactly what it had locked stayed fenced until it closed the file.

Reading for other ways to change a file found three that were never fenced.

- **Extended attributes** did not go through the check.
- **Names.** The usual way to end with a lock file is to unlink it, and a machine that had lost the lock could unlink it from under its new
  holder. The intent that a link, an unlink or a replacement lays on a file now names the lock states. A rename laid none on the file that
  it moves, so at first it only checked just before. An audit then paused machines between that check and the commit, and saw the file move under its next
  holder in 2 of 12 runs. So a rename of a file that this machine has locked now lays an intent that changes nothing, and taking a lock waits for
  every intent on the file's names, or aborts it.
- **Mapped pages.** A page that was changed under the lock was written back after the unlock, when nothing fenced it. We reproduced that at `44b5a01`.
  The mount now refuses write-back through every handle that was open at the loss. Telling the kernel to drop the pages before the unlock returns would
  spare the program a reopening, but needs a thread that may block on our own requests, so we did not try it.

## An unlock that cannot be saved

The client tried such an unlock again every second, and the servers freed only the locks of a client that five of them had not heard. A client that
four servers hear is neither able to write nor silent.

| Option | Why not, or why |
|---|---|
| Relay the unlock to any server that answers | It needs an answer to get through, and has no end if none does. |
| Renew every lock with each ping, and free what is not renewed | A new lock is in the head before its first renewal, so a server must see it unrenewed twice, 2.5 s apart. It also costs messages for every lock that is held. |
| **List the locks that are still held, with the latest serial** | A lock above that serial is safe, and one below it that is missing is gone for good. So one look by one server is enough, and nothing need be sent until an unlock has failed. |

Only the third was built. It replaced the retry, and with it the race in which a retried unlock [freed a later lock](../bugs/checks/bugs-found.md#two-mounts-held-one-flock).

A *partial* unlock that fails costs its program all its locks on the file. Freeing only the range would need the list to carry ranges, and the
servers to split locks, which the limit may forbid. The program gets `EIO` and is fenced, so this costs it an error and nobody any data. A lock that
ends as unknown is treated alike, because it may have turned an exclusive lock into a shared one.

An unlock can go on trying for 20 s or more, so the client gives the lock up after 2 s without waiting for the call's end. If the unlock then lands
first, its new serial voids the order to revoke.

Seconds from the unlock until another mount had the lock:

| Cut off from | 2 servers | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Simulated, the worst of 40 runs each | 3.3 | 3.7 | 4.3 | 5.1 | 5.7 |
| Real mounts beside four appenders, close of a `flock`, one run | 3.4 | | 3.7 | | |
| The same, partial unlock | 2.6 | | 4.1 | | |
| Both at `44b5a01` | over 15 | | over 15 | | |

The real cuts were made by hand with `nft`, 2.5 s before the unlock.

**A wrong guess.** Our first test cut the client off and unlocked at once, and with two servers cut it *passed* at `44b5a01`, presumably because a client
that has not yet noticed a cut still relays. The tests now let time pass first. Later, servers stopped looking at locked files that their holder has
open, and a list of held locks has to wake them. Without that line both tests of the bound fail.

## Closing

The kernel reports a close to FUSE only with a flush request. `fuse_setlk` in `fs/fuse/file.c` drops the unlock that a close would otherwise send, and
`fuse_flush` sends nothing for a file that was opened with `FOPEN_NOFLUSH`. We set that flag unless the file was opened `O_RDWR`, and
[thought](mount.md) that this erred only towards holding a lock a little too long. A child that shares the descriptor makes that for ever. The flag is fixed at the open, before
anybody has locked anything, so every close now costs a request. It sends no message unless its process has a lock. We have not timed it.

One gap is the kernel's. `fuse_flush` first writes mapped pages back, and returns early if that fails, without the flush request. The process's locks then
go with the release of the open files through which it locked.

The mount and the client each had a list of waiters, to keep a lock from meeting its own program's unlock. Both are gone: each lock state has an
async mutex, and a lock that meets one of its own client's that is being freed waits on that.

A `flock` that cannot be converted now gives up the old lock even with `LOCK_NB`, as flock(2) says. The randomized test of real mounts found that.

## The limit

Only taking a lock checked the list's length, and it checked before splitting or merging. Now every change builds the new list, and one function
stores it or gives `ENOLCK`. Freeing all of an owner's locks never lengthens the list, so a close always works.

## Why the checks missed it

- **The simulator never took a file lock.** It now does, in a further run of one seed in six.
- **The cluster test of fencing made one call at a time,** with one kind of lock and one kind of change. The fault needs two threads.
- **Every test of freeing killed or paused the whole client.** None left it alive and half connected, and the test of a failed unlock looked only for two holders.
- **The fault with `fork` was written down as an edge,** so the test of closing allowed it.
- **Nothing tested the limit,** and the test of `F_GETLK` had a single lock in the way.

The simulator's reference has no call that revokes a lock. It revokes as late as it can, when a rival is granted one, and only if a fault excuses that.
Nine bugs are planted for it, and the slowest to be caught took until seed 4,365. The first is the fault that lost data.

Our first workload was too gentle. It fenced a call in 31 of 2,000 seeds, caught that first bug only at seed 2,052, and missed the second in 4,000. With three
tasks on each client, more faults aimed at clients, and a burst of calls from a client that has just come back, 142 of 3,000 seeds fence a call, and the first bug falls at seed 480.

The simulator's locks are on files whose names never change, so only the cluster test covers the fencing of names, as it does mapped pages and closing.

A first batch of 15,009 runs with file locks found [one bug in the new client and one in the reference](../bugs/checks/bugs-found.md#a-test-for-a-file-lock-met-its-own-programs-lock).
With both mended the same runs all pass, and fence 42,417 calls.

## A silent holder in detail

As of 01f28ed8.

When five servers have not heard from a client for 6.9 s, its locks **lapse**. A lapsed lock keeps no other machine out, but stays its owner's. The log entry that grants a
conflicting lock removes it, and so does an `F_GETLK` that calls its bytes free. Only then is it **lost**. A lapsed lock costs the servers no work, and may be cleared away after a week.

A server leaves its own pauses out of a client's silence. While it hears fewer than four peers it blames the network, for up to an hour, and then gives each client the whole 6.9 s again.

**A fencing token keeps a client that has lost its lock from writing.** Each lock owner gets a token for a file, which lasts from its first lock until
it has unlocked its last byte, and is never used again. Every change to the file names all of its client's tokens for that file, also those that are being unlocked.
The leader refuses the change unless each token still has a lock. A further lock names its own token too, so an owner
whose locks were taken cannot quietly get them back. If the client's own last unlock overtakes a change, the client retries the change without that token,
but only if the unlock found its locks still in place.

**A serial number keeps a late order from touching a newer lock.** The order to let a lock lapse names the client and the serial, which are also the item's key. A lock or unlock gives the owner's
locks a new serial, unless they have had four within 4 s. A new serial also ends a lapse, so after a silence the mount renews all its locks.

A client that is alive but cannot commit an unlock would keep everybody out. So it gives the serial up when an unlock has failed or has taken 2 s, or when
a lock's outcome is unknown. With its next ping, and on every later session, it lists the serials that it still holds, and the servers let the rest lapse.
A serial never returns to that list, so one server's word is enough. When it can, the client frees the bytes in question and renews the owner's other locks.
Only a change of mode with an unknown outcome loses them at once.
