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
| Such mappers jammed the set | **Open.** See below |

**The jam.** Four programs on two mounts stored into sparse files until the set was full. In the first two runs some had not ended after 90 s. We looked into the second: server 0's disk had no byte free,
and no server synced an entry. That was at a load of about 500. Sixteen more runs did not jam, also with more mappers or stuttering servers, so there is no test, and we do not know whether a deletion ends it.
Two of those left a disk below its floor of 2 MiB. Our guess is that write-backs, which may now [use the reserve](../decisions/stores-on-a-full-set.md), come in bursts larger than a reserve of 8 MiB.
A disk of 8 GiB or more has a reserve of 1 GiB. One run of b0e84e99 kept 8 MiB free on every disk.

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
