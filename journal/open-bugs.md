<!-- Written by scripts/generate-docs. Edit the files in testing/known-issues/, and run it. -->
# The milder open bugs, in full

[The known issues](../docs/known-issues.md) say how to avoid each. `scripts/known-issues NAME` runs its tests, which are expected to fail.

## False errors

- `bound-file-goes-stale`: A single bound file gives `ESTALE` once its name is replaced. A file that is bound elsewhere, as by `docker run -v FILE`, gives `ESTALE` after its name has been removed or replaced, as by `sed -i`. A local disk goes on showing the old file. [The cause](../journal/bugs/mount/binds.md).
- `burst-waits-on-a-small-disk`: Writes that fill very small disks can wait until something else is deleted, or get `EIO`. If more is written at once than the reserve holds, some writes reach too few servers. Their [recoveries](../journal/bugs/room/jam.md) need five times their room, and wait for it. Other files can be deleted, which ends it.
- `closed-temporary-file-keeps-its-quota`: A nameless file counts against its quota for a few seconds after it is closed. A file that was deleted, written and closed, as by `tmpfile`, can give its own machine `EDQUOT` until it has been collected.
- `colliding-offsets`: Among names that were made to have one hash, an offset from `telldir` can expire. A mount remembers 65,536 offsets among names that have the same hash. A listing that resumes from an older one gets `EINVAL`. [The cause](../journal/bugs/security/colliding-names.md).
- `cut-off-server-stops`: A server that reaches too few peers does not start to serve, or does not catch up. A server that starts out of reach of three peers serves no mount, so two of them stop writes although mounts reach all six. One that reaches only three peers does not catch up, and `heal` waits. [More](../journal/bugs/healing/laggard-cut-off-from-a-source.md).
- `cut-off-warden-freezes-quotas`: Quotas freeze while the first server has lost several links. If the first server of set 0 still answers, but cannot reach three of its peers or another set, no count moves. Full trees then grow past their limits, and emptied ones go on giving `EDQUOT`.
- `dead-mount-says-not-permitted`: A read through an old descriptor of a dead mount can get `EPERM` in place of `ENOTCONN`. If no program has begun a read within 3 s of a mount's death, later reads through its old descriptors get `EPERM`. [The cause](../journal/bugs/mount/dead-mount-says-not-permitted.md).
- `dead-mounts-lock-stops-its-machine`: After a mount has died with a file lock, any user of that file keeps the machine's mounts cut off. Nothing shows through which of a dead mount's open files a lock was taken. So every process gets `EIO` on that machine's mounts, even the lock's next holder, until nobody has the file mapped there, or open with the same access mode. A descriptor that waits in any socket counts too. `kill-on-lost-lock` kills none of them. [Why](../journal/decisions/one-fate.md#what-it-costs).
- `df-fails`: `df` fails while any set is down. `df` gives `EIO` while any set has fewer than four servers, also for a folder on a sound set.
- `early-erofs`: A change of names right after an `EROFS` does not wait 5 s for the servers. While two servers refuse connections, a change of names that begins within 0.1 s of another's `EROFS` gets its own after 0.2 s, even if they are back a second later. [The cause](../journal/bugs/room/each-refusal-waits.md).
- `false-enospc`: A full set can give `ENOSPC` just before its room comes back. For 0.7 s after another machine has closed a file without a name, a write [does not wait](../journal/bugs/room/late-room.md) for that room. Heavy random overwrites can also meet `ENOSPC` with [a few percent of the disk dead](../journal/bugs/room/reclaiming.md).
- `first-drive-may-be-bare`: `drive add` takes a bare mount point for a first drive on the data folder's disk. It [looks like a trial](../journal/bugs/commands/drive-commands-misjudge-folders.md), so the command only says that nothing is mounted. The files then fill that disk. It has no test yet.
- `full-start-cannot-be-mounted`: If three servers start with no byte free just after a change, its folder can give `EIO` until they have room. If a set is killed just after a change of names, and three of its servers start on disks with no byte free, that folder can give `EIO`. If it is the top, no mount starts. With all six full, a listing has taken a minute. Nothing is lost. It has no test yet.
- `gateway-handles-go-stale`: NFS handles of sealed files and of files in snapshots go stale. The handle of a file in a snapshot or a sealed tree gives `ESTALE` on another gateway, or once the kernel has dropped that file. [The cause](../journal/bugs/gateways/gateway-handles-go-stale.md).
- `hidden-calls-refused`: Reads and writes through `io_uring` get `EOPNOTSUPP`, and so do most of those of other hidden callers. A mount refuses the [calls that it cannot see](../docs/guarantees.md#hidden-callers): reads and writes through `io_uring`, another hidden caller's writes, its reads unless `kernel.io_uring_disabled` is 2, and a hidden `ftruncate` to the size that the file has just had. After a cut or a pause, such a caller's reads can get `EAGAIN` and its locks `ENOLCK`. [The reasons](../journal/decisions/refusing-rings.md).
- `hole-beside-a-mapping`: A hole is refused in a file that another thread on the machine has mapped and could store into. `fallocate` refuses to punch or zero a range with `EOPNOTSUPP` while this machine has the file open with `O_RDWR`, once another thread here has used it through a mapping, `sendfile` or `splice`. If that first happens during the call, the hole is made and the call gets `EINTR`. [Why](../journal/bugs/mount/store-after-copy-or-hole.md).
- `lease-holders-read-is-refused`: A program that holds a write lease from `F_SETLEASE` can get `EPERM` from a read. A read of a file under a write lease from `F_SETLEASE` gets `EPERM` and breaks that lease, if it meets the turnstile. The first read after a start or a gap does. [The cause](../journal/bugs/mount/gaps-in-the-fence.md).
- `listing-fails-while-another-set-is-down`: A folder cannot be listed if another set went down during a move from it to that set. If a set goes down while a name is being moved there from another, the folder that it leaves gives `EIO` to `readdir` and `utime` until that set is back, although its own set is sound.
- `locked-set-stops-others`: A file lock in a set that is down stops its machine's calls on all sets. While the set of a locked file is out of reach, the calls of that machine's mounts on sound sets wait, and then fail. If the set returns with four servers, only the lock's own mount reads again. [Why](../journal/decisions/one-sets-outage.md#a-mount-with-a-file-lock-in-the-set-that-is-down).
- `lone-set-is-read-only`: A set that starts while another is down takes no change. If five or six servers of a set restart while another set is down, changes give `EROFS`. The set cannot tell a power cut from a restore. [Why](../journal/decisions/stopping-in-doubt.md#a-set-that-starts-cold).
- `mapping-outgrows-a-full-quota`: A program can grow a mapped file past a full quota, 1 MiB at a time. A hole of 4 KiB, or an old mtime, lets a mapped file take another 1 MiB at a full quota, again and again. A load through a read-only mapping has once got `SIGBUS` there, beside a writable one. It has no test yet.
- `mount-brings-a-set-back`: A running mount undoes a restore to before a set was added. If the whole volume is taken back to before `volume add-set`, a mount that still runs tells the servers of that set again. They then wait for it, and every change gives `EROFS` until `sixfold heal --admit`. [Why](../journal/bugs/restores/mount-undoes-a-restore-to-before-a-set.md).
- `mount-refuses-sound-set`: A mount can refuse a set that has all its writes. If two disks go back by a moment, a mount that had just written gives `EIO` on that set, even if its write has survived. [The cause](../journal/bugs/restores/mounts-read-older-bytes.md).
- `moved-folder-fails-with-the-roots-set`: A moved working directory gives `EIO` while a set above it is down. If another machine moves a working directory while a set with one of the directories above it is down, calls in it give `EIO` until that set is back.
- `new-owner-refused`: A file's new owner gets `EPERM` through an older `O_PATH` descriptor. After another machine's `chown`, the new owner cannot change the mode or group through an `O_PATH` descriptor from before. [The cause](../journal/bugs/mount/new-owner-refused.md).
- `nfs-ignores-grants`: NFS refuses what only an access list grants. NFS refuses what only an access list grants. What a list denies to one user, it refuses to all but the owner. [The cause](../journal/bugs/gateways/nfs-ignores-grants.md).
- `nfs-listing-fails`: A listing through NFS fails if another machine removes a name meanwhile. A listing through NFS gets `ENOENT` if another machine removes or renames one of its names just then. [The cause](../journal/bugs/gateways/nfs-listing-fails.md).
- `nfs-shared-lock-refused`: NFS refuses shared locks if its gateway's mount is read-only. On a gateway whose mount or credential is read-only, a shared lock through NFS gets `EROFS`. [The cause](../journal/bugs/gateways/nfs-shared-lock-refused.md).
- `old-path-is-interrupted`: The old path of a moved directory that has mounts beneath it can give `EINTR`. If a mount has yet to follow another machine's move of a directory, as after a pause, a call on the old path gets `EINTR` in place of `ENOENT`. That takes a mount beneath the directory, or a `/proc` that takes 0.5 s to search. [The cause](../journal/bugs/mount/two-builds-of-one-kernel.md).
- `outage-fails-a-truncation-with-stores`: An outage of 4 s can fail an `ftruncate` of a file with unsaved stores, also on a `hard` mount. If a mapping of the file has unsaved stores, a truncation that waits for its servers gets `EIO` or `EINTR` once they have been silent for about 4 s. No store is lost by that. [The cause](../journal/bugs/mount/waiting-truncation-keeps-old-pages.md).
- `overlay-refuses-what-is-allowed`: Through overlayfs, a change of an access list or `root-squash` can bring a false refusal. A caller that comes through overlayfs can get `EACCES` while another machine changes somebody else's entry in the file's access list. Over a mount with `root-squash`, `access` also denies an owner the right to write.
- `past-mounts-rows`: The servers keep a few rows for every past mount. The servers never delete a past mount's receipts and kept replies. So their indexes grow by some small rows each time that a machine mounts and changes something.
- `racing-names-refused`: Calls that race with another machine's moves, symlinks or `chgrp` can get `ESTALE`. With no fault, `mkdir`, `symlink`, `link`, a create, a rename, `rmdir`, `chmod` or an `open` or `chdir` in a moved directory can get `ESTALE` or `EINTR` while another machine changes that name or its group. So can any call in a directory that another machine has moved, while a slow call here has its old parent locked. Nothing has changed then. [What was tried](../journal/bugs/names/racing-names-refused.md).
- `readers-lock-fails-in-a-split-set`: While servers cannot reach each other, a read-only credential gets no lock, nor past a dead machine's. Only a server can commit such a credential's lock, or let the lock in its way lapse. While no server reaches four peers, its lock calls fail or go on waiting, although its mount reaches all six. [Why](../journal/bugs/file-locks/dead-lock-outlasts-a-split-of-servers.md).
- `refusals-after-a-gap`: A copy or a lock from the end can be refused if its file grew while the mount was out of touch. If a file grows while this mount is cut off, paused or starved of processor time, a `copy_file_range` from its old end gets `EAGAIN`, also on a `hard` mount. A lock from `SEEK_END` that reaches back further than the old size gets `EINVAL`. [The cause](../journal/bugs/mount/gaps-in-the-fence.md).
- `refused-seal-undoes-a-running-one`: If two `seal` commands work on one tree at once and one is refused, the other can miss a writer or stop half way. A refused `seal` undoes its preparations, and with them those of another that is under way in the same tree. That one can then seal a file that is open for writing, whose writer gets `EPERM`, or be refused with the tree half sealed. It has no test yet.
- `restart-ends-the-right-to-save`: At a full quota, a file that was emptied just before the servers restarted cannot be saved again. A restarted server first reports no full quota, so its next report passes for a new overdraft. A file that was emptied before then gets `EDQUOT`, and stays empty. It has no test yet.
- `samba-leaves-a-flush-unanswered`: Samba does not answer a flush that has failed. If writes to a write-behind tree are lost, Samba gives no answer to the client's flush, in place of an error. [The cause](../journal/bugs/gateways/samba-leaves-a-flush-unanswered.md). It has no test yet.
- `samba-misses-a-replaced-name`: Samba can fail to open a name that another machine is replacing. An open through Samba can get `OBJECT_NAME_NOT_FOUND` while another machine renames a file onto that name. [The cause](../journal/bugs/gateways/samba-misses-a-replaced-name.md).
- `samba-reader-stops-all`: With a `read-only` credential, one ousted SMB reader stops all Samba's users. On a gateway with a `read-only` credential, all Samba's users get errors when a writer ousts one's lock. [The cause](../journal/bugs/gateways/samba-reader-stops-all.md). It has no test yet.
- `sendfile-interrupted`: `sendfile` can get `EINTR` while its file is shortened. A `sendfile` that meets another machine's truncation [can be interrupted](../docs/guarantees.md) although no signal came. It has no test yet.
- `slow-buffer`: A write ends short if its buffer takes over 5 s to fault in. A write of over 256 pages of memory ends short, at a stripe's edge, if a later part of its buffer takes over 5 s to fault in. It gets `EINTR` if that leaves no byte. While 512 such faults are waiting, others' long writes get `EINTR` too, and so do reads on a machine with mappings to store into. [Why](../journal/bugs/mount/plain-calls-taken-for-hidden.md).
- `snapshot-folder-needs-another-set`: A folder in a snapshot can need another set, if the snapshot met a move between the two. A snapshot keeps a move between sets as it found it, half done. Listing that folder then asks the other set for good, and gives `EIO` while that is down.
- `snapshot-reads-fail-in-an-overload`: Many reads of a snapshot at once can get `EIO` on a slow link. Reads of snapshots take no credit, and fail after 20 s however busy the link is. They also hold up that mount's other calls. `snapshot restore` needs about 50 Mbit/s.
- `sound-set-needs-operator`: A disk that has gone back twice may need an operator, within the fault budget. If a disk goes back by a moment, and is restored to its lost state after three peers have been rebuilt, its server waits for an operator. So does a set if three disks go back in turn while the only peer that had heard them is away. [Why](../journal/decisions/diverged-stores.md#what-is-left).
- `spent-reserve`: With one disk full and another server down, deleting gives `ENOSPC`. If another program fills one disk of a set, and a second server is down or as full, deletions get `ENOSPC` like all other changes.
- `stale-drive-status`: `status` can call a replaced drive missing. `status` can go on calling a replaced drive missing, beside the new one of the same name, and sound fragments unbuilt. This was seen on 0.3.0, and has not been run since. It has no test yet.
- `stat-of-a-moving-folder-is-stale`: `lstat` of a folder that several machines keep moving can give `ESTALE`. About one `lstat` in a hundred fails, if its own machine and others keep exchanging that folder between parents.
- `submount-detached`: A mount on a file is detached if another machine renames that file. A file that is bound over one of the volume's is detached when another machine renames the one beneath. On a local disk it follows.
- `thread-for-each-connection`: Twenty sets do not start on one machine with 32,768 process ids. A server has a thread for each connection that it makes. `dev up --sets 20` has failed at its 72nd server, and 1,500 clients in one process have got `EIO`. It has no test yet.
- `two-processes-one-server`: A server whose address has moved to another machine keeps that one from healing. If a server's address goes to a second process with the same credential while the first runs on, the peers hear both. Each makes the other look old, so the set may stay `healing`. [The trials](../journal/bugs/healing/two-processes-one-server.md).
- `undecided-file-needs-a-salvage`: After two disks are lost in a power cut, a file that was being written can need a salvage. If two disks are lost in a power cut, a file whose last write is on two of the other four gives `EIO`, even if that write was never acknowledged. [Why](../journal/bugs/healing/two-new-disks-wait.md).
- `unfreed-space`: No set frees space while another is down. While any set has fewer than four servers or is being mended, no set frees the space of deleted files. So a full one goes on giving `ENOSPC`. [The cause](../docs/design/admission.md#audits).
- `unlisted-blocks-keep-their-room`: What is deleted on a full disk beside a kept copy can keep its room. While a salvage's kept copy shares a server's blocks, the server lists those that die, and frees them once the copy is removed. Those that die while the disk is too full for that list keep their room, so `ENOSPC` comes early. The server logs `cannot note dead blocks`. [Why](../journal/decisions/kept-copies.md#the-price).
- `unremovable-names`: A hidden caller cannot remove a name that leads nowhere. A [hidden](../docs/guarantees.md#hidden-callers) caller gets `ESTALE` when it removes a name whose file a restore has taken. [The cause](../journal/bugs/restores/names-that-lead-nowhere.md).

## Long waits

- `dead-mapper`: A silent machine's writable mapping holds a file for 7 s. A mount that dies or falls silent while it has cached pages of a file that is open with `O_RDWR` holds that file up for 7 to 10 s, where about 2 are promised. [The cause](../journal/decisions/page-leases.md#what-it-costs).
- `dead-truncator-slows-readers`: After a machine has died in a truncation, every read on a mount with a `read-only` credential can take 0.15 ms longer. A mount shuts its [turnstile](../docs/design/notices.md#the-turnstile) while a file that it maps or sends is in a truncation's turn. With a `read-only` credential it cannot end the turn of a machine that has died. That lasts until it closes the file, or a mount that can write opens it for writing. [Why](../journal/bugs/mount/cut-seen-then-missed.md#an-abandoned-turn).
- `deleted-quotas-hold-up-a-new-one`: After many trees with quotas are deleted, a new quota takes a minute or more to bind. The servers end the quotas of deleted trees at four a second, and a new quota on a tree that is not empty waits its turn.
- `far-fifth`: With one server down and another far away, calls take 2 s. With one server down and another 200 ms away, renames take up to 2.2 s, since the far one keeps its work. [The cause](../journal/bugs/overload/limping-server.md).
- `far-server-stalls-every-writer`: If the first server is on a slow link, each scheduled snapshot holds all writers up for over a second. With the first server of set 0 some 400 ms away, its cuts fail until their pause is long enough, and each holds every set's writers up.
- `farm-jam`: An overload stalls unrelated files, and can outlast its load by a minute or more. While a few hot files or directories overload a set, calls on its other files take seconds too. The calls that are under way can take a minute or more to end. Where the machines are short of processors, renames between directories pass 1 s first, above all while a server restarts. [The cause](../journal/bugs/overload/unequal-shares.md#what-stays).
- `faults-stall-a-busy-farm`: In a busy farm, calls take up to 7 s while a server fails or restarts. With 600 mounts at 40,000 operations a second, [every fault of a server](../journal/experiments/faults-on-separate-machines.md#again-after-the-fix) made some calls take 1.4 to 6.8 s, where 1 s is promised. None failed. It has no test yet.
- `heavy-reader`: A mount that falls silent with cached pages holds changes to those files up for 2 s. A mount that falls silent holds a change up for 2.1 s if it has cached pages of that file, from a mapping or `sendfile`. [The cause](../journal/decisions/sweep-time.md).
- `home-loses-its-lock`: A new mount's first call can make a busy file's other users wait. A call that a new mount sends to the wrong server [takes the lock](../journal/unfinished/flow.md) from a sound home, which ends its read leases. It has no test yet.
- `jammed-holder-keeps-its-lease`: A machine whose large packets vanish can keep others from a file for over 20 s. A mount keeps a file's page lease during a truncation or a hole, and while it has unsaved stores. If only its small packets get through, those calls are stuck while the servers still hear it, so the lease does not lapse. Other machines' reads and writes of that file wait. [The cause](../journal/bugs/mount/jammed-holder-keeps-its-lease.md).
- `large-mapping-recall`: A call waits until another machine has saved all its stores into that file. With no fault, a read waits until another machine has saved every store into its mapping of the file. With 16,384 scattered pages, that took 12 s on busy cores. [More](../journal/decisions/sweep-time.md#a-large-mapping-with-unsaved-stores).
- `limping-in-a-busy-set`: One slow server in a busy set can make calls take 8 s. While requests queue for 1 ms or more at most servers of a set, one that is far away, starved, on a slow disk or behind a bad link keeps its work, and calls can take 8 s.
- `limping-mount-stalls-cuts`: A machine that reaches only four servers, or loses its large packets, holds others' truncations up for 17 to 19 s. A mount that has a file open, and is heard by the servers but cannot finish its calls, holds up another machine's `O_TRUNC`. [The cure that was left out](../journal/unfinished/entries/limping-mount-stalls-truncations.md). It has no test yet.
- `link-holds-a-turn`: A link to a set that is down can hold up a truncation, and so its file's appends. That takes a link that begins just after the truncation has begun its turn. [The report](../journal/bugs/checks/reported-and-not-yet-tested.md). It has no test yet.
- `lost-home-leaves-no-slack`: On busy cores, a call can take just over 1 s when a server loses power. A lost server's work moves after 0.64 s. That leaves too little of the promised second for a rename on a machine that is short of processors. [The attempt](../journal/bugs/log/lost-home-leaves-no-slack.md).
- `missed-peak`: Twelve servers do not keep up with a studio's peak. At [the peak](../docs/performance.md#a-studios-peak) of 600 mounts, 20,000 writes and 5,000 renames a second, a tenth of the calls go unserved, and waits grow for as long as the load lasts.
- `moved-folder-stalls-its-users`: A race of two machines to rename a folder can hold one machine's renames up for 2.3 s. If a program creates files in a folder that its own machine and another are both renaming, its call and the rename wait for each other for 2.3 s, and so do that machine's other moves.
- `names-miss-their-budget`: A short-lived file in a busy directory takes a round trip more than was planned. To create, write and remove a file among forty mounts takes 8.7 round trips, where 7.9 were planned. A move takes 5.9, where 5.8 were. [The budgets](../journal/bugs/checks/weakened-tests.md).
- `one-sets-outage-stops-all-renames`: On a `hard` mount, one waiting move holds up moves on sound sets. While a move between two folders waits out an outage on a `hard` mount, so do that machine's moves between folders of every other set. The kernel allows one such move at a time for each mount.
- `rebuild-compares-each-version`: A rebuild gets slower with each snapshot. A rebuild compares a whole inode for each version that snapshots keep. A directory of 20,000 names took 2.5 s with none, and 48 s with 300. It has no test yet.
- `restart-stalls-opening-a-binary`: Just after three servers have restarted, opening a program or library to write takes 5 s. While three servers of a set have run for under 7 s, as in a quick rolling restart, opening an executable ELF file to write waits for up to 5.5 s, although nobody runs it. [The cause](../journal/bugs/mount/restart-forgets-a-running-program.md).
- `ring-append-stall`: With the option `io-uring`, hidden writes from mappings of each other's files can wait for seconds. If mounts with `io-uring` make [hidden](../docs/guarantees.md#hidden-callers) writes from mappings of each other's files, as through `io_uring`, calls on those files can take 5 s. Truncations make that more likely. [What we know](../journal/experiments/mixed-load.md#what-is-open).
- `rival-truncations-queue`: If tens of machines keep rewriting one file, an `open` with `O_TRUNC` can take over a second. Truncations of a file that others have open take turns, and each asks every such machine. With 20 machines on overloaded cores, an `open` has taken 2 s. [The cause](../journal/decisions/holds.md#what-it-costs).
- `server-fails-twice`: A server that is partly cut off and then dies can hold a call up for over 1 s. If a server loses some of its connections, and dies within the next second, the waits for the two faults add up. [The cases](../journal/bugs/log/server-fails-twice.md).
- `silent-holders-add-up`: Machines that fall silent one after another can hold an append up for over a second. If several machines that have a shared log open fall silent within a second, one append can wait for two of them in turn, and so for up to 2 s. [The cause](../journal/bugs/mount/racing-appenders.md).
- `slow-errors`: A read of a lost stripe takes 24 s to fail. Only a loss beyond the fault budget, or an incomplete backup, leaves such a stripe. [The cause](../journal/bugs/log/admitted-waits-and-errors.md).
- `slow-job-start`: Hundreds of machines that read the same files at once take a minute for a thousand. When [480 machines](../journal/experiments/six-hundred-machines.md) read the same 1,000 small files in the same order, that took 73 s, and 21 s the second time. It has no test yet.
- `slow-link-holder`: A writer on a slow link holds a file's other users up for seconds. While a mount sends a large write over a slow link, others wait up to 6.5 s for that file. [The cause](../journal/bugs/overload/slow-link-fails-large-writes.md).
- `slow-rolling-restart`: A call can take just over 1 s in a rolling restart on busy cores. While the servers were [restarted in turn](../journal/bugs/log/slow-rolling-restart.md) on cores that other work kept busy, one call in six runs took 1.004 s, where 1 s is promised. It has no test yet.
- `slow-turns-on-busy-cores`: On busy cores, calls on a file that several machines map and truncate can take over a second. If three machines keep storing into a file, or loading from it, while they write and truncate it, one call can need several turns at its page lease. On overloaded cores that has taken over 2 s. [What was tried](../journal/bugs/mount/slow-turns-on-busy-cores.md).
- `snapshots-data-stays-on-flash`: What only a snapshot holds can stay on flash until that is nearly full. Large files that were deleted within half a minute, and that a snapshot has, do not move to the drives until the flash is short of room. Nor do a rebuilt server's snapshots. This was seen on 0.3.0, and has not been run since. It has no test yet.
- `split-servers-slow-renames`: While no server reaches another, a rename takes 4 s. If the mounts reach all servers, and those cannot reach each other, a rename has taken 3.7 s. It has no test yet.
- `subfolder-crawls-while-another-set-is-down`: On a `subfolder` mount, each step of a path takes 0.75 s while a set above is down. On a `subfolder` mount, each step of a path waits 0.75 s while a set with one of the directories above it is down, also if the path itself is on a sound set.
- `truncation-behind-a-long-write`: A truncation waits for all of another machine's long write to its file. If one machine writes hundreds of MiB in one call, a truncation of that file elsewhere waits until the call returns, as on a local disk. So do the file's other writers. [Why](../journal/decisions/limits.md#what-fell).
- `unequal-shares`: In an overload, some machines get a fraction of the others' turns. A mount that has connected during an overload holds back less than the others, one of which can be left with a sixth of the mean. [The attempt](../journal/bugs/overload/unequal-shares.md).
- `unsure-set-blocks-reads`: Changes that an `unsure` set refuses can hold a listing up for half a minute. [Refused changes](../journal/experiments/checking-kept-copies-and-stops.md) have held a listing for 35 s, and a fault until it got `SIGBUS` after 78 s. It has no test yet.
