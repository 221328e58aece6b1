# Trying to break the mount of 0.3.0

Somebody who had written none of the mount's changes read them, and tried each suspicion on real processes. The machine had Linux 7.3 and 32 cores, with a load of 40 to 500.
Each row is one run unless it says otherwise.

## What broke

| Find | Outcome |
|---|---|
| A `read` into a mapping lost its bytes while sixteen other calls' buffers were slow to fault in | [Fixed](../bugs/mount/plain-calls-taken-for-hidden.md) |
| Those calls got `EFAULT`, and a bystander's write `EOPNOTSUPP` | Narrowed to `slow-buffer` |
| A program in an EROFS image got `SIGBUS` | Fixed, in the same entry |
| A registered file's ring left the position unmoved, in 9 of 600 tries | [Narrowed](../decisions/refusing-rings.md#what-stays) to `ring-read-goes-unnoticed` |
| Four mappers filled disks of 64 MiB, and one lost 224 of 13,504 accepted pages | Known, as `silent-munmap` |
| Such mappers jammed the set | [Narrowed](../bugs/room/jam.md) to `burst-waits-on-a-small-disk` |

**The jam.** Four programs on two mounts stored into sparse files until the set was full. In the first two runs some had not ended after 90 s. We looked into the second: server 0's disk had no byte free,
and no server synced an entry. That was at a load of about 500. Sixteen more runs did not jam, also with more mappers or stuttering servers, so there is no test, and we do not know whether a deletion ends it.
Two of those left a disk below its floor of 2 MiB. Our guess is that write-backs, which may now [use the reserve](../decisions/stores-on-a-full-set.md), come in bursts larger than a reserve of 8 MiB.
A disk of 8 GiB or more has a reserve of 1 GiB. One run of b0e84e99 kept 8 MiB free on every disk.

### The jam's likely cause

A second reader worked this out from the code, and ran nothing. We think that the write-backs only expose two older faults of the store.

1. **The floor does not count the WAL.** `Store::unclaimed` takes a logged fragment off the free room once, for its place in the extent store. But one that is not bulk takes room twice, and
   the WAL's growth shows only at the next measurement, about 100 ms later. `has_room` also ignores the size of the entry that it lets in. The WAL may grow to 256 MiB on any disk, while the floor of a 64 MiB disk is 2 MiB.
   So a burst can be accepted that does not fit.
2. **A store cannot get back from there.** A job that meets `ENOSPC` is tried again only once the disk is above its floor. Only a checkpoint shortens the WAL or finds blocks to punch, and it must write first.
   A deletion needs a log entry, which such a store refuses. That wait was made for a disk that another program has filled, and will free. Here nobody will, so we expect neither `rm` nor a restart to help.

The six disks fill alike, so two can be caught together. Entries that they have accepted then never sync, which would explain a hang in place of `ENOSPC`.

Leaders check the room by a server's last word, so whatever is on its way lands beyond the edge. Since 5271dda3 that edge is 4 MiB above the floor for write-backs, where it was 6 MiB.
A sweep also sends a node's stores all at once. That makes the jam likelier, but to take the change back would lose stores again, and leave both faults. The one run of b0e84e99 shows little, at a rate of one in nine.

**The cure** is in the store. Take the WAL's growth off the room when a record is logged, and accept an entry only if both its copies fit above the floor. A refusal is then an ordinary `NoRoom`.
Also try a stalled job again whenever any room is free. A test needs no race: log small fragments on a small simulated disk, with no `tick`, until `has_room` says no, and demand that a checkpoint then ends.

**A real disk** is unlikely to meet it. From 8 GiB on, the edge is 512 MiB above a floor of 256 MiB. Write-backs would have to overshoot the first, and the unmeasured part of the WAL take all of the second,
which is as much as the WAL may hold. Below 8 GiB the floor is a 32nd of the disk, so the risk grows as the disk shrinks. A large disk that something else fills meanwhile has less margin too.

## What held

| Load | Faults | Result |
|---|---|---|
| 11,000 checked calls: `writev` of 1,024 buffers, `io_submit`, splices, copies, writes from mappings, short reads with `O_NONBLOCK`, locks from the end | Up to 50,000 signals a second, stops, `strace`, an ended first thread, low stacks, idle priority, another user, user and PID namespaces | No refusal. Three splices got `EINTR`, which the kernel gives if a signal is pending |
| tar, rsync, git, SQLite on two mounts, Node 20.20, gcc, `fallocate -d`, `mkfs.ext4`, beside a writable mapping | None | All right. Node fails with `UV_USE_IO_URING=1`, as the manual says of rings |
| Three appenders, with seeks, stats, reads, `sendfile` and loads on four mounts. No call may miss what another has shown | 26 pauses of mounts and servers, of up to 2.5 s | No miss in 3,000 appends. The same check catches `sendfile` on b0e84e99 within 12 s |
| The same, with each server on a clock of its own that it doubts | Kills and pauses of one or two servers | No miss and no error. With two down, the slowest read took 0.6 s |
| Six jobs on two machines of two mounts count under a lock, mostly through the other mount | 16 kills, stops, lazy unmounts and restarts of up to six servers | 468 counts, none twice. Every mount worked again within 3.1 s |
| A job stores through one mount while its lock's mount is paused for 12 s or killed | A rival takes the lock | The rival's bytes stay. A bystander that stores got `SIGBUS` once the lock was lost, and lost no store. Loads went on |
| Six storers on two mounts, beside copies, cuts and holes in their file | Pauses of up to 2.5 s | No old load and no lost store. Nearly every hole was refused |
| A mapper with stores in 3,000 pages on a paused mount | It forks, is stopped, continued or killed, or the mount is killed | No old load, and nobody stayed halted |

## After the fixes, and with `fuseblk`

The plain calls, the programs, the appenders, the locks and the storers ran again, for 25 to 55 s each. Nothing was lost, and no answer was wrong. A shell worked on in a directory that another machine moved 31 times.

**Three storers and a loader got `SIGBUS`** in the run with copies, cuts and holes. That load shortens and lengthens the file beside unsaved stores, which is the case of `raise-behind-cut`, but we did not trace it.
Three more runs of 30 s, with only cuts, only holes or only copies, had none.

We did not try 32-bit programs, a clock that really stands still, or races of names.

## The look at a read with `O_NONBLOCK`

It cannot go. The look at a short read is what keeps the position right, as the fourth find shows. The one at a first read could go, but a ring would then work until its first short read.
