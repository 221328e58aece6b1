# A lost file lock is a crash

Status: current.

[One fate](one-fate.md) has since widened the fence to all of a machine's mounts.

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

## A lost lock is a crash in detail

As of 01f28ed8.

Nothing says which files a lock guards, or which processes work for its holder. So while any lock is lost, its whole mount is **cut off**: it changes nothing and shows nothing.
Closes, unlocks and write-backs under a standing page lease go on. So do page-ins of a file that is open only to read and has not changed, or running programs would get `SIGBUS`.
Any other page-in first waits 5 s for the lock to be let go. The kernel reports when the lock is let go, whoever had it: by an unlock, a `FLUSH` or a `RELEASE`.

Only the locked file's leader can check a token. Everything else is fenced by time, so here safety rests on the clocks' rates, as it does for a read lease.

1. **Pongs show until when a lock must stand.** For each server the client keeps the latest unbroken time in which that server cannot have found it silent. If two servers' times began before the lock's serial was issued,
   there are no five witnesses until one of them ends. Past that time the lock is **in doubt**.
2. **A change is run or forwarded only while 3 s of that are left,** which outlasts [a forwarded write's deadline](../../docs/design/homes.md#forwarded-writes). That goes for every try, and for every vote of a transaction. Otherwise the call waits for pongs.
   Its log entry may arrive much later, but no read can miss an entry that is kept.
3. **A change under a lock in doubt needs a new serial first.** To find the lock in place is not enough, since an order to let it lapse may be on its way.
4. **An answer is checked once it has been read.** If a lock is in doubt then, a `TestFileLock` that names its token must find it in place. Four servers are enough for that.
5. **A client that gives a serial up first stops its changes.** It allows no further try, and waits until the tries that it has made have ended or can no longer start. That is 3 s at most.

The mount searches `/proc` for the processes that must let go, only to name or kill them. It borrows each descriptor of the file, and asks itself by an `ioctl` whether the lock was taken through it.

### Across a remount

A program can go on by path after its mount has died. So each lock is first listed in a file under the mount point, or in `/dev/shm` if that directory cannot take it.
A successor that finds a list starts cut off. It works again when the old connection has ended, or a search of `/proc` finds no process with a listed file open or mapped.
That includes a process which had such a file open without a lock. A process that hides its files counts if it runs as the lock's user, and took the lock, opened the file, or started after that.

After `umount -l` the old mount's live locks count in the same way, and it grants no new ones once it has a successor.

The successor must be on the same directory. It cannot see a descriptor that is inside a socket, or was sent through one to an older process that hides its files, or is held outside its PID namespace.
