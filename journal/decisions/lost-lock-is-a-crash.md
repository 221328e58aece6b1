# A lost file lock is a crash

Status: current.

## The problem

A fencing token protects the locked file, but most locks guard other files. At 1bebff9 the mount read `/proc` to guess which processes
counted on a lock: the taker, the opener, their descendants, heirs and orphans. Each fix added a case, and five known issues remained:
`remounted-lock`, `lost-lock-helpers`, `lost-lock-bystanders`, `lost-lock-reads` and `silent-unlock`. No guess can work. A holder may ask a server on its machine to write for it.

Losses were also too common. On real processes:

- A cut of 10 s cost a job a shared lock that nobody else wanted.
- After a switch's restart, with the mounts' ports 4 s behind the servers', all six mounts lost their locks and their unlinked files.
- After an outage, 500 idle locks in doubt made another program's append cost the mount 12 ms in place of 0.3 to 0.7.

## The decision

Make a loss rare, and then treat it as a crash of the whole mount until the kernel says that the lock has been let go.
[The design](../../docs/design/file-locks.md) has the rules.

| Scope of the fence | Verdict |
|---|---|
| The locked file | A lock file guards nothing. SQLite needed a special case for its journal |
| Processes that seem to count on the lock | 960 lines, and wrong both ways |
| The mount | Chosen. It needs no knowledge of processes. The price is errors for bystanders |

The cut and the switch's restart now cost no lock and no file. The append beside 500 locks costs 0.42 ms after the outage, and 0.44 before it.

## Taking a lock only when it is asked for

| Option | Verdict |
|---|---|
| The asker polls five servers about the holder | Every refused `LOCK_NB` pays, and each waiter needs a timer |
| Garbage collection revokes when it sees a waiter | A replica cannot read records, and `LOCK_NB` leaves none |
| Garbage collection marks the record as lapsed, and the next conflicting grant removes it | Chosen. No new message, and the asker waits no longer than before |

Three things were not obvious.

- A dead machine's lapsed lock would have been inspected every few seconds for ever. So it moves to a key that replicas do not take for a lock, and its inode counts as settled.
- `F_GETLK` must take the lock away too. Otherwise it says "free" of a lock whose holder then carries on.
- A machine that comes back must not take a lapsed lock from one of its own programs.

The same mark serves a serial that is given up. So a failed unlock of one range no longer loses the owner's other ranges, which would now have cut the mount off after any outage of 5 s.

## Choices within the fence

- **Reads are checked after they have run,** in one place, just before the reply. A check before would miss a read that a pause overtakes.
- **A change fails at once when a loss is known.** We first meant to let bystanders' changes wait a few seconds for the holder to go. But a killed holder's asynchronous writes would have waited too, and then landed under the next holder.
- **Only the last unlock returns `EIO`.** At first every unlock of a lost lock did. SQLite gives up unlocking at the first error, so after `ROLLBACK` it kept its shared range, and the mount stayed cut off.
- **`read` gives `ENOLCK`,** [as before](../bugs/file-locks/lost-lock-reads.md).
- **No pages are dropped for the fence.** A cached page is under a lease, which the next holder must recall before it changes or reads the file. At first every later page-in failed, which would have
  killed an editor that runs from the volume. A file whose ctime is the one seen before the loss shows nothing of the next holder's, so it is now served.
- **Nobody is killed by default.** `/proc` does not say which open file a descriptor is of, so a kill of all who have the file would hit readers and waiters. The mount borrows each descriptor with `pidfd_getfd`, and its own
  `ioctl` arrives with the handle. If it may not borrow, or the lock was an earlier mount's, it goes by the file.

## The successor

The list of locks moved from `/run` to the directory under the mount, which another user or container also finds. A byte-range lock on that directory orders the mounts, with no file to clean up.

Our first rule was that every process of the lock's user with hidden files keeps the fence up. On the test machine even root may not read process 1, so one shell with its working directory
on the dead mount kept the successor cut off. `ssh-agent` would do the same to a user. A process that is older than the open file, and did not open it, can have it only through a socket, so it no longer counts.

What stays unseen is a descriptor inside a socket, one sent to such a hidden process, and a holder outside the successor's PID namespace. To wait for the old connection to end would cover
these, but then any idle shell on the dead mount would stop the new one.

## A lock that outlasts its `close`

`RELEASE` is a background request, so another machine could be refused a lock after the holder's `close` had returned.
Marking the lock at `FLUSH` would cost a commit for each child of a script that holds a lock, and `munmap` sends no `FLUSH`. So the asker pays: it has the holder's mount drain its kernel's queue, and
tries again. A request does not say whether an `fcntl` lock belongs to an open file, so those refusals pay too.

On loopback, on an overloaded machine, a refusal now takes 1.1 to 1.2 ms, against 0.24 at 1bebff9. A `flock` and its unlock that meet nobody take 2.0 to 2.1 ms, against 2.6 to 2.8.
These are medians of 300 calls, in two runs each. A request that waits asks nobody.
