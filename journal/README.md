<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# The journal

Why Sixfold is as it is: each problem, the options with their numbers, and what we got wrong. Entries are dated by the
commits that they name, and are not rewritten when the code moves on. [Words](words.md) translates the older ones' terms.
Language models wrote the code and the entries, and made every check that they report.

Each [subject](subjects.toml) has its choices of design, its measurements and checks, [what is unfinished](unfinished/README.md),
and its bugs with their causes and fixes. [The milder open bugs](open-bugs.md) have a page of their own.
The code of designs that lost, or were not finished, is kept in [patches](#patches).

## A file's log, its lock and its home

[Its bugs](bugs/log/README.md)

**Decisions**

- [Handing the lock on, and what goes in a record](decisions/handoff.md)
- [Taking over from a dead holder](decisions/takeover.md)
- [The leader of a log, in parts](decisions/leader.md)
- [Homes](decisions/homes.md)
- [Who combines: a server, although the holder is quicker on one hot file](decisions/who-combines.md)
- [Read leases](decisions/read-leases.md)
- [One notice for each log entry](decisions/notices.md)
- [Hot files: reads pass writes, and notices still follow the commit](decisions/hot-files.md)
- [A notice waits for entries that are nearly synced](decisions/gathering-for-notices.md)
- [Request ids and lock queues without a wall clock](decisions/ids-and-tickets.md)
- [A dead client's write that lands late](decisions/dead-relays.md)
- [Replies that outlive their inodes](decisions/kept-replies.md)
- [One version for the stripes that are written in order](decisions/sequences.md)
- [Parting the file system from the log](decisions/state-machine.md)
- [The replica, apart from the server](decisions/replica.md)
- [A clock that stands still](decisions/stopped-clocks.md)
- [What one set's outage must cost the others](decisions/one-sets-outage.md)
- [Why there is more than one verdict on a server's health](decisions/one-verdict.md)

**Experiments**

- [What homes and leases cost, in requests and in time](experiments/lease-timing.md)
- [Checking read leases before building them](experiments/read-leases-model.md)
- [Notices against watches](experiments/notices.md)
- [Checking the protocol's rules, state by state](experiments/model-check.md)
- [A home's requests in waves](experiments/waves.md)
- [Where a hot call waits](experiments/where-hot-calls-wait.md)
- [New seeds, sorted by how they fail](experiments/new-seeds.md)

**Unfinished**

- [Hot files: what is left](unfinished/homes.md)

## Names and transactions

[Its bugs](bugs/names/README.md)

**Decisions**

- [Names: the lock order and the commit protocol](decisions/names.md)
- [One transaction protocol](decisions/transactions.md)
- [A crowded directory's home drives its changes](decisions/errands.md)
- [A home runs one step in its caller's name, and relays the others](decisions/relays.md)
- [A cheaper rename](decisions/renames.md)
- [A popular name's line repairs itself](decisions/lines.md)
- [Holding a name](decisions/holding-names.md)
- [A tree that many changes can edit at once](decisions/parallel-changes.md)
- [Inodes list their names](decisions/parent-pointers.md)
- [Inode numbers without a clock](decisions/inode-numbers.md)
- [Checking permissions where the operation runs](decisions/permissions.md)
- [Checking permissions on a hot directory](decisions/permits.md)
- [POSIX access lists](decisions/access-lists.md)
- [Short cuts for ordinary changes of names](decisions/short-cuts-for-names.md)
- [What a `stat` shows while a change across sets is in doubt](decisions/stat-in-doubt.md)
- [The hops of a publish](decisions/hops-of-a-publish.md)

**Experiments**

- [Small files: head starts for `rm -r` and `tar -x`](experiments/small-files.md)
- [The model of errands, and a livelock that it found](experiments/model-of-errands.md)
- [What lies behind the publishes](experiments/behind-the-publishes.md)

**Unfinished**

- [Changes of names: what is left](unfinished/names.md)

## The mount and its kernel

[Its bugs](bugs/mount/README.md)

**Decisions**

- [The mount: a thin layer that lets the kernel assume nothing](decisions/mount.md)
- [The mount's parts, and a link that failed](decisions/mount-structure.md) (superseded)
- [One record for each node, and a kernel that can be simulated](decisions/node-records.md)
- [Which kernel inode a lookup gets](decisions/nodes.md)
- [Which of the kernel's modes to take](decisions/kernel-modes.md)
- [The mount takes its locks in one order](decisions/one-order-of-locks.md)
- [The position after an append](decisions/append-positions.md)
- [Appends wait while the kernel's size is false](decisions/appends-wait.md) (superseded)
- [Every holder hears of every size](decisions/exact-sizes.md)
- [A fence keeps reads from old sizes, and no size is raised for that](decisions/fence.md)
- [Holds: taking the kernels' locks before a truncation commits](decisions/holds.md)
- [Finding holes](decisions/holes.md)
- [A cut outside a turn takes the lease](decisions/cuts-under-the-lease.md)
- [Four attempts at what the kernel's edits leave](decisions/what-cuts-leave.md)
- [Sizes and link counts that the kernel discards](decisions/stale-copies.md)
- [An error where the mount guessed about names](decisions/errors-for-guessed-names.md)
- [Forecasting a hidden write](decisions/forecasting-hidden-writes.md) (superseded)
- [Hiding a write that comes in pieces](decisions/hiding-tears.md) (superseded)
- [Refusing rings, and the other calls that the mount cannot see](decisions/refusing-rings.md)
- [A ring gets no part of a read](decisions/parts-of-ring-reads.md)
- [Mounting as `fuseblk`, so that `syncfs` waits](decisions/fuseblk.md)
- [Keeping the device when a mount is killed](decisions/keeping-the-device.md)
- [What the kernel may remember](decisions/loans.md) (superseded)
- [The kernel remembers no directories](decisions/no-loans.md)
- [Cached pages are leased](decisions/page-leases.md)
- [A lost page lease breaks the seal of SQLite's index](decisions/sealed-memory.md)
- [A mount keeps only the pages that it can drop in a fixed time](decisions/sweep-time.md)
- [Calls that the kernel answers without asking](decisions/unasked-calls.md)
- [What the kernel's requests leave out](decisions/unmarked-requests.md)
- [Mappers that the keeper cannot see](decisions/unseen-mappers.md)
- [A way to every node and page](decisions/ways-to-pages.md)
- [`RWF_APPEND`, `RWF_NOAPPEND` and `st_blocks`](decisions/write-flags-and-blocks.md)
- [Hard mounts](decisions/hard-mounts.md)
- [What a request costs the mount](decisions/glances.md)
- [What a hot write waits behind, and the questions that the mount no longer asks](decisions/needless-questions.md)
- [A mount's cache is a share of the memory, on two shelves](decisions/mounts-cache.md)
- [A seal is an attribute that only rises, and it is laid from the top down](decisions/seals.md)
- [The kernel says whether an order's mount is writable](decisions/clearances.md)
- [Write-behind is a buffer above the log, under a lease in the inode](decisions/write-behind.md)

**Experiments**

- [A cheaper walk of a path](experiments/path-walk.md)
- [Reading ahead without `FUSE_ASYNC_READ`](experiments/read-ahead.md)
- [Everyday programs: the cache, seals and write-behind](experiments/everyday.md)
- [Breaking the mount's five rules](experiments/breaking-the-five-rules.md)
- [Trying to break the mount of 0.3.0](experiments/breaking-the-mount-of-0.3.md)
- [Checking write-behind, the pin and the withdrawn savings](experiments/checking-write-behind-and-the-pin.md)
- [Where a mount's time goes, and three cuts that gained nothing](experiments/a-mounts-profile.md)
- [Histories and races on crowded cores](experiments/histories-on-crowded-cores.md)

**Unfinished**

- [The mount's cost: what is left](unfinished/mount.md)
- [Everyday programs](unfinished/everyday.md)
- [A mount that reached only four servers held truncations up for 17 s](unfinished/entries/limping-mount-stalls-truncations.md)
- [Machines that rewrote one file queued for over a second](unfinished/entries/rival-truncations-queue.md)

## File locks

[Its bugs](bugs/file-locks/README.md)

**Decisions**

- [File locks that are lost](decisions/file-locks.md) (superseded)
- [A queue for file locks](decisions/lock-queue.md)
- [A lost file lock is a crash](decisions/lost-lock-is-a-crash.md)
- [A machine's mounts share one fate](decisions/one-fate.md)
- [File locks for a read-only credential](decisions/readers-locks.md)
- [Shared file locks on four servers](decisions/unrecorded-locks.md)

## The store and its drives

[Its bugs](bugs/store/README.md)

**Decisions**

- [The heap: addresses that are never used twice](decisions/store-heap.md)
- [The log: two files, one frame in flight](decisions/store-log.md)
- [The table: an LSM tree that only ever takes whole checkpoints](decisions/store-table.md)
- [The index stays on its library, at a pinned release](decisions/index-library.md)
- [What files that live for seconds cost a store](decisions/brief-files.md)
- [A purge of the index holds no commit up](decisions/purges-beside-commits.md)
- [Drives lie behind the flash](decisions/drives.md)
- [A data folder becomes a drive](decisions/folder-to-drive.md)

**Experiments**

- [Reading the index without stopping the server](experiments/index-reads.md)
- [A cheaper log entry, but not by half](experiments/cheap-entries.md)
- [Cold reads of small files](experiments/cold-reads.md)
- [Why a server grew, and why a mount stayed large](experiments/memory.md)
- [What still drifts in a server](experiments/drift.md)
- [Drives and rebuilds on a quiet machine](experiments/drives-on-a-quiet-machine.md)

**Unfinished**

- [The store and its drives: state and next steps](unfinished/drives.md)

## Snapshots, quotas and full disks

[Its bugs](bugs/room/README.md)

**Decisions**

- [A snapshot is the end of an era](decisions/snapshot-eras.md)
- [Kept versions are undo layers in the store](decisions/kept-versions.md)
- [A checkpoint notes what it has not finished, and reads look past that](decisions/leftovers.md)
- [When a scheduled snapshot may go](decisions/expiry.md)
- [A quota is a number in each inode, and the stores count](decisions/quotas.md)
- [Stores on a full set](decisions/stores-on-a-full-set.md)

**Experiments**

- [What snapshots and quotas cost](experiments/cost-of-snapshots-and-quotas.md)

**Unfinished**

- [Snapshots, quotas and gateways](unfinished/snapshots.md)

## Healing

[Its bugs](bugs/healing/README.md)

**Decisions**

- [Rebuilds take as much as leaves the farm alone](decisions/rebuilds.md)
- [A damaged index is rescued by buckets](decisions/rescued-index.md)
- [When a store is set aside](decisions/setting-aside.md)
- [When a diverged store may catch up](decisions/diverged-stores.md)
- [Going on after two lost disks and a missed write](decisions/two-lost-disks.md)
- [Checking and mending in fixed memory](decisions/mending.md)

**Experiments**

- [The memory and time of `fsck`](experiments/fsck-memory.md)

## Old disks, restores and salvages

[Its bugs](bugs/restores/README.md)

**Decisions**

- [A set that has gone back is down until it is mended](decisions/admission.md)
- [Proving a commit false after its witnesses have restarted](decisions/alibis.md)
- [A move leaves its receipts with the other set](decisions/audits.md)
- [A mount's session waits for an audit](decisions/audits-before-sessions.md)
- [Receipts](decisions/receipts.md)
- [A reader borrows other mounts' receipts](decisions/borrowed-receipts.md)
- [Keeping a disputed commit aside](decisions/disputed-commits.md) (superseded)
- [A salvage keeps a copy of each store, and has no undo of its own](decisions/kept-copies.md)
- [Only an operator gives up a last copy](decisions/last-copies.md)
- [A set has gone back only if its stores fell short together](decisions/losses-in-turn.md)
- [A backup's folders are made to agree before any server starts](decisions/opening-backups.md)
- [When a salvage puts a version back](decisions/putting-back.md) (superseded)
- [A salvage that asks](decisions/salvage.md)
- [A server is the process that its peers reach](decisions/second-claimants.md)
- [In doubt, a set stops and keeps everything](decisions/stopping-in-doubt.md)
- [Empty and old data folders on several servers](decisions/wrong-folders.md)
- [One warrant grants the right to destroy](decisions/warrants.md)

**Experiments**

- [Checking kept copies, disputes and unsure sets](experiments/checking-kept-copies-and-stops.md)
- [Checking restores, changed tests and proofs](experiments/checking-restores-and-proofs.md)

**Unfinished**

- [Disputes and damaged stores](unfinished/disputes-and-damaged-stores.md)

## The network, overload and slow servers

[Its bugs](bugs/overload/README.md)

**Decisions**

- [A transport that knows no message, and a quicker build](decisions/transport.md)
- [The runtime: one mutex, and whoever holds it sends](decisions/runtime.md)
- [The runtime on tokio, and why the hand-made one stays](decisions/tokio.md)
- [A server runs on one thread until it falls behind](decisions/crew.md)
- [A busy server lets its work gather](decisions/gathering.md)
- [A server reaches itself without a socket](decisions/loopback.md)
- [Bulk data: where the time goes](decisions/bulk-data.md)
- [Credits for reads and for forwarded calls, and a connection for bulk](decisions/credits.md)
- [Overload](decisions/overload.md)
- [A home with a queue hands groups over](decisions/hand-overs.md)
- [A server that limps](decisions/limping-servers.md)

**Experiments**

- [Can the gate do without the window?](experiments/one-flow-control.md)
- [A stream and the small calls beside it](experiments/streams.md)
- [Stalls, and answers that came too early](experiments/stalls.md)
- [What a loaded server does with its time](experiments/a-servers-profile.md)
- [The peak's messages and packets, by kind](experiments/what-a-server-sends.md)
- [What a mount sends, and what of it could go](experiments/a-mounts-packets.md)

**Unfinished**

- [Moving load, flow control and housekeeping](unfinished/flow.md)
- [What a server costs, and growth](unfinished/server.md)
- [A mount that dozes at the sets that it does not use](unfinished/dozing.md)
- [A large write goes without its ring, and waits for all six](unfinished/entries/lean-entries.md)

## The peak, and other measurements

**Experiments**

- [The baseline](experiments/baseline.md)
- [The results of release 0.1 and its fixes](experiments/results-of-0.1.md)
- [Timing release 0.2](experiments/timing-release-0.2.md)
- [Where a lone write's time goes](experiments/lone-writer.md)
- [A load generator that checks its answers](experiments/load-generator.md)
- [Making `peak` honest](experiments/honest-peak.md)
- [Clients without FUSE](experiments/clients-without-fuse.md)
- [Thousands of clients, and many sets](experiments/thousands-of-clients.md)
- [The studio's peak](experiments/peak.md)
- [The studio's peak, again](experiments/peak-again.md)
- [Six hundred mounts and one scheduler](experiments/crowding.md)
- [600 mounts on one machine, again](experiments/crowded-machine.md)
- [When the processors are the limit](experiments/busy-machines.md)
- [More sets, and more machines](experiments/scale.md)
- [The peak on separate machines: counting packets](experiments/packets.md)
- [Where the peak's time goes](experiments/where-the-time-goes.md)
- [The first gains, at full size](experiments/first-gains-at-full-size.md)
- [Fewer rounds, at full size](experiments/fewer-rounds-at-full-size.md)
- [A machine for each mount](experiments/six-hundred-machines.md)
- [Where a hop's time goes](experiments/where-a-hop-goes.md)
- [Landing eight changes at once](experiments/landing-eight-changes.md)
- [Removing the special cases, and the five that had to stay](experiments/trimming.md)
- [What the new structure cost](experiments/cost-of-the-layers.md)
- [What the fixes of the review's bugs cost](experiments/cost-of-the-bug-fixes.md)
- [What the fault fixes cost](experiments/cost-of-the-fault-fixes.md)
- [What the mount's five rules, pointers and admission cost](experiments/cost-of-format-10.md)
- [Forty writers on one file, against the floor and five others](experiments/writers.md)

## Security

[Its bugs](bugs/security/README.md)

**Decisions**

- [Credentials, and a description that spreads by itself](decisions/credentials.md)
- [Encryption: rustls for the records, and handshakes on other threads](decisions/encryption.md)
- [One message that killed six servers](decisions/hostile-peers.md)
- [Which admitted weaknesses are bugs](decisions/trust-and-holes.md)
- [Mounting a subfolder, and squashing root](decisions/confined-mounts.md)

**Experiments**

- [Fuzzing the decoder, the servers and the log](experiments/fuzzing.md)

## Samba and NFS

[Its bugs](bugs/gateways/README.md)

**Decisions**

- [Gateways use the mount, and a handle is an inode's id](decisions/gateways.md)

## Commands, formats and upgrades

[Its bugs](bugs/commands/README.md)

**Decisions**

- [Seeing from the mounts, evicting by lease, and checking a moving tree](decisions/seeing.md)
- [Commands that check first, and can be run again](decisions/volume-changes.md)
- [What `mount -o` means](decisions/mount-options.md)
- [Formats that can change, and an index used through its public interface](decisions/formats.md)
- [Format 10, and what a server does with an older store](decisions/old-stores.md)
- [Levels: upgrades without a stop](decisions/levels.md)
- [One protocol: 0.3.0 speaks only level 4](decisions/one-protocol.md)
- [How short the manual can be](decisions/a-shorter-manual.md)

**Experiments**

- [The packages, under real package managers and a real systemd](experiments/packages.md)
- [Trying every command with bad input](experiments/trying-the-commands.md)

## Tests and checks

[Its bugs](bugs/checks/README.md)

**Decisions**

- [A simulator that can tell when it is blind](decisions/simulator.md)
- [The checks run side by side](decisions/parallel-checks.md)
- [Which bugs are limits](decisions/limits.md)

**Experiments**

- [What became of the bugs that we had admitted](experiments/admitted-bugs.md)
- [Independent checks](experiments/independent-checks.md)
- [Every promise, checked before and after the fixes](experiments/promises-checked.md)
- [Checking release 0.2 on real processes](experiments/checking-release-0.2.md)
- [Independent checks of 0.2.0, and of the first fixes after it](experiments/checking-the-first-bug-fixes.md)
- [The record under faults, after the fixes for lost data](experiments/checking-the-fixes-of-0.3.md)
- [Did the tests get weaker on the way to 0.3.0?](experiments/checking-the-tests-of-0.3.md)
- [The promises of 0.3.0, checked by somebody who wrote none of it](experiments/checking-release-0.3.md)
- [What a round of bug fixes cost](experiments/cost-of-the-fixes.md)
- [Independent checks of true sizes, and of the operator's tools](experiments/checking-true-sizes-and-the-tools.md)
- [Fault tests with real processes](experiments/fault-tests.md)
- [Faults under the peak](experiments/faults-under-the-peak.md)
- [Faults on separate machines](experiments/faults-on-separate-machines.md)
- [Power cuts, one-way partitions and jumping clocks](experiments/power-cuts.md)
- [Hunting hangs with a mixed load](experiments/mixed-load.md)
- [Is it a real file system? What outside tools found](experiments/posix.md)
- [Real programs that race on several mounts](experiments/racing-programs.md)
- [Random histories on real mounts](experiments/random-histories.md)
- [Half an hour of load, and five minutes of renames](experiments/soak.md)
- [Reading the tree before 0.3.0](experiments/reading-the-tree.md)

**Unfinished**

- [What the fixes for 0.4.0 leave](unfinished/fixes.md)
- [What the work after 0.3.0 left](unfinished/release.md)

## Not yet under a subject

- [Hot files and names on one machine, against the last release](experiments/one-machine-against-the-last-release.md)
- [The peak of release 0.3](experiments/the-peak-of-0.3.md)

## Patches

- [`exact-sizes-appenders.patch`](decisions/exact-sizes-appenders.patch): [Every holder hears of every size](decisions/exact-sizes.md)
- [`exact-sizes-pull.patch`](decisions/exact-sizes-pull.patch): [Every holder hears of every size](decisions/exact-sizes.md)
- [`glances.patch`](decisions/glances.patch): [What a request costs the mount](decisions/glances.md)
- [`hot-files-ahead.patch`](decisions/hot-files-ahead.patch): [Hot files: reads pass writes, and notices still follow the commit](decisions/hot-files.md)
- [`hot-files-trials.patch`](decisions/hot-files-trials.patch): [Hot files: reads pass writes, and notices still follow the commit](decisions/hot-files.md)
- [`needless-questions-trace.patch`](decisions/needless-questions-trace.patch): [What a hot write waits behind, and the questions that the mount no longer asks](decisions/needless-questions.md)
- [`short-cuts-for-names-secluded.patch`](decisions/short-cuts-for-names-secluded.patch): [Short cuts for ordinary changes of names](decisions/short-cuts-for-names.md)
- [`what-cuts-leave-appends-pass.patch`](decisions/what-cuts-leave-appends-pass.patch): [Four attempts at what the kernel's edits leave](decisions/what-cuts-leave.md)
- [`what-cuts-leave-cuts-first.patch`](decisions/what-cuts-leave-cuts-first.patch): [Four attempts at what the kernel's edits leave](decisions/what-cuts-leave.md)
- [`what-cuts-leave-old-bytes.patch`](decisions/what-cuts-leave-old-bytes.patch): [Four attempts at what the kernel's edits leave](decisions/what-cuts-leave.md)
- [`what-cuts-leave-senders.patch`](decisions/what-cuts-leave-senders.patch): [Four attempts at what the kernel's edits leave](decisions/what-cuts-leave.md)
- [`a-mounts-packets.patch`](experiments/a-mounts-packets.patch): [What a mount sends, and what of it could go](experiments/a-mounts-packets.md)
- [`a-mounts-profile.patch`](experiments/a-mounts-profile.patch): [Where a mount's time goes, and three cuts that gained nothing](experiments/a-mounts-profile.md)
- [`waves.patch`](experiments/waves.patch): [A home's requests in waves](experiments/waves.md)
- [`where-hot-calls-wait.patch`](experiments/where-hot-calls-wait.patch): [Where a hot call waits](experiments/where-hot-calls-wait.md)
- [`2-stalls.patch.xz`](unfinished/2-stalls.patch.xz): [Unfinished work](unfinished/README.md)
- [`append-positions.patch`](unfinished/append-positions.patch): [The position after an append](decisions/append-positions.md)
- [`delay-in-turns.patch`](unfinished/delay-in-turns.patch): [What a hot write waits behind, and the questions that the mount no longer asks](decisions/needless-questions.md)
- [`disputes-and-damaged-stores.patch`](unfinished/disputes-and-damaged-stores.patch): [Disputes and damaged stores](unfinished/disputes-and-damaged-stores.md)
- [`dozing.patch`](unfinished/dozing.patch): [A mount that dozes at the sets that it does not use](unfinished/dozing.md)
- [`erratic-server.patch`](unfinished/erratic-server.patch): [What a server costs, and growth](unfinished/server.md)
- [`gate-alone.patch`](unfinished/gate-alone.patch): [Can the gate do without the window?](experiments/one-flow-control.md)
- [`lean-entries.patch`](unfinished/lean-entries.patch): [The store and its drives: state and next steps](unfinished/drives.md); [A large write goes without its ring, and waits for all six](unfinished/entries/lean-entries.md)
- [`leaping-laggard.patch`](unfinished/leaping-laggard.patch): [Can the gate do without the window?](experiments/one-flow-control.md)
- [`unexplained-delay.patch`](unfinished/unexplained-delay.patch): [Moving load, flow control and housekeeping](unfinished/flow.md)
