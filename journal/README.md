<!-- Written by scripts/generate-docs. Edit the files in journal/decisions/, and run it. -->
# The journal

Why Sixfold is as it is: each problem, the options with their numbers, and what we got wrong. Entries are dated by the
commits that they name, and are not rewritten when the code moves on. [Words](words.md) translates the older ones' terms.
Language models wrote the code and the entries, and made every check that they report.

- [decisions/](decisions) has the choices of design, which are listed below.
- [experiments/](experiments) has measurements, checks, and ideas that lost.
- [bugs/](bugs) has each bug's symptom, cause, fix and test, in a folder for each area.

| Entry | Decision | Status |
|---|---|---|
| [access-lists](decisions/access-lists.md) | POSIX access lists | current |
| [admission](decisions/admission.md) | A set that has gone back is down until it is mended | current |
| [alibis](decisions/alibis.md) | Proving a commit false after its witnesses have restarted | current |
| [append-positions](decisions/append-positions.md) | The position after an append | current |
| [appends-wait](decisions/appends-wait.md) | Appends wait while the kernel's size is false | superseded |
| [audits-before-sessions](decisions/audits-before-sessions.md) | A mount's session waits for an audit | current |
| [audits](decisions/audits.md) | A move leaves its receipts with the other set | current |
| [borrowed-receipts](decisions/borrowed-receipts.md) | A reader borrows other mounts' receipts | current |
| [brief-files](decisions/brief-files.md) | What files that live for seconds cost a store | current |
| [bulk-data](decisions/bulk-data.md) | Bulk data: where the time goes | current |
| [confined-mounts](decisions/confined-mounts.md) | Mounting a subfolder, and squashing root | current |
| [credentials](decisions/credentials.md) | Credentials, and a description that spreads by itself | current |
| [credits](decisions/credits.md) | Credits for reads and for forwarded calls, and a connection for bulk | current |
| [crew](decisions/crew.md) | A server runs on one thread until it falls behind | current |
| [cuts-under-the-lease](decisions/cuts-under-the-lease.md) | A cut outside a turn takes the lease | current |
| [dead-relays](decisions/dead-relays.md) | A dead client's write that lands late | current |
| [disputed-commits](decisions/disputed-commits.md) | Keeping a disputed commit aside | superseded |
| [diverged-stores](decisions/diverged-stores.md) | When a diverged store may catch up | current |
| [drives](decisions/drives.md) | Drives lie behind the flash | current |
| [encryption](decisions/encryption.md) | Encryption: rustls for the records, and handshakes on other threads | current |
| [errands](decisions/errands.md) | A crowded directory's home drives its changes | current |
| [errors-for-guessed-names](decisions/errors-for-guessed-names.md) | An error where the mount guessed about names | current |
| [exact-sizes](decisions/exact-sizes.md) | Every holder hears of every size | current |
| [fence](decisions/fence.md) | A fence keeps reads from old sizes, and no size is raised for that | current |
| [file-locks](decisions/file-locks.md) | File locks that are lost | superseded |
| [folder-to-drive](decisions/folder-to-drive.md) | A data folder becomes a drive | current |
| [forecasting-hidden-writes](decisions/forecasting-hidden-writes.md) | Forecasting a hidden write | superseded |
| [formats](decisions/formats.md) | Formats that can change, and an index used through its public interface | current |
| [fuseblk](decisions/fuseblk.md) | Mounting as `fuseblk`, so that `syncfs` waits | current |
| [gateways](decisions/gateways.md) | Gateways use the mount, and a handle is an inode's id | current |
| [gathering](decisions/gathering.md) | A busy server lets its work gather | current |
| [glances](decisions/glances.md) | What a request costs the mount | current |
| [hand-overs](decisions/hand-overs.md) | A home with a queue hands groups over | current |
| [handoff](decisions/handoff.md) | Handing the lock on, and what goes in a record | current |
| [hard-mounts](decisions/hard-mounts.md) | Hard mounts | current |
| [hiding-tears](decisions/hiding-tears.md) | Hiding a write that comes in pieces | superseded |
| [holding-names](decisions/holding-names.md) | Holding a name | current |
| [holds](decisions/holds.md) | Holds: taking the kernels' locks before a truncation commits | current |
| [holes](decisions/holes.md) | Finding holes | current |
| [homes](decisions/homes.md) | Homes | current |
| [hostile-peers](decisions/hostile-peers.md) | One message that killed six servers | current |
| [hot-files](decisions/hot-files.md) | Hot files: reads pass writes, and notices still follow the commit | current |
| [ids-and-tickets](decisions/ids-and-tickets.md) | Request ids and lock queues without a wall clock | current |
| [index-library](decisions/index-library.md) | The index stays on its library, at a pinned release | current |
| [inode-numbers](decisions/inode-numbers.md) | Inode numbers without a clock | current |
| [keeping-the-device](decisions/keeping-the-device.md) | Keeping the device when a mount is killed | current |
| [kept-copies](decisions/kept-copies.md) | A salvage keeps a copy of each store, and has no undo of its own | current |
| [kept-replies](decisions/kept-replies.md) | Replies that outlive their inodes | current |
| [kept-versions](decisions/kept-versions.md) | Kept versions are undo layers in the store | current |
| [kernel-modes](decisions/kernel-modes.md) | Which of the kernel's modes to take | current |
| [last-copies](decisions/last-copies.md) | Only an operator gives up a last copy | current |
| [leader](decisions/leader.md) | The leader of a log, in parts | current |
| [levels](decisions/levels.md) | Levels: upgrades without a stop | current |
| [limits](decisions/limits.md) | Which bugs are limits | current |
| [limping-servers](decisions/limping-servers.md) | A server that limps | current |
| [lines](decisions/lines.md) | A popular name's line repairs itself | current |
| [loans](decisions/loans.md) | What the kernel may remember | superseded |
| [lock-queue](decisions/lock-queue.md) | A queue for file locks | current |
| [loopback](decisions/loopback.md) | A server reaches itself without a socket | current |
| [losses-in-turn](decisions/losses-in-turn.md) | A set has gone back only if its stores fell short together | current |
| [lost-lock-is-a-crash](decisions/lost-lock-is-a-crash.md) | A lost file lock is a crash | current |
| [mending](decisions/mending.md) | Checking and mending in fixed memory | current |
| [mount-options](decisions/mount-options.md) | What `mount -o` means | current |
| [mount-structure](decisions/mount-structure.md) | The mount's parts, and a link that failed | superseded |
| [mount](decisions/mount.md) | The mount: a thin layer that lets the kernel assume nothing | current |
| [mounts-cache](decisions/mounts-cache.md) | A mount's cache is a share of the memory, on two shelves | current |
| [names](decisions/names.md) | Names: the lock order and the commit protocol | current |
| [needless-questions](decisions/needless-questions.md) | What a hot write waits behind, and the questions that the mount no longer asks | current |
| [no-loans](decisions/no-loans.md) | The kernel remembers no directories | current |
| [node-records](decisions/node-records.md) | One record for each node, and a kernel that can be simulated | current |
| [nodes](decisions/nodes.md) | Which kernel inode a lookup gets | current |
| [notices](decisions/notices.md) | One notice for each log entry | current |
| [old-stores](decisions/old-stores.md) | Format 10, and what a server does with an older store | current |
| [one-fate](decisions/one-fate.md) | A machine's mounts share one fate | current |
| [one-order-of-locks](decisions/one-order-of-locks.md) | The mount takes its locks in one order | current |
| [one-protocol](decisions/one-protocol.md) | One protocol: 0.3.0 speaks only level 4 | current |
| [one-sets-outage](decisions/one-sets-outage.md) | What one set's outage must cost the others | current |
| [one-verdict](decisions/one-verdict.md) | Why there is more than one verdict on a server's health | current |
| [opening-backups](decisions/opening-backups.md) | A backup's folders are made to agree before any server starts | current |
| [overload](decisions/overload.md) | Overload | current |
| [page-leases](decisions/page-leases.md) | Cached pages are leased | current |
| [parallel-changes](decisions/parallel-changes.md) | A tree that many changes can edit at once | current |
| [parallel-checks](decisions/parallel-checks.md) | The checks run side by side | current |
| [parent-pointers](decisions/parent-pointers.md) | Inodes list their names | current |
| [parts-of-ring-reads](decisions/parts-of-ring-reads.md) | A ring gets no part of a read | current |
| [permissions](decisions/permissions.md) | Checking permissions where the operation runs | current |
| [permits](decisions/permits.md) | Checking permissions on a hot directory | current |
| [purges-beside-commits](decisions/purges-beside-commits.md) | A purge of the index holds no commit up | current |
| [putting-back](decisions/putting-back.md) | When a salvage puts a version back | superseded |
| [quotas](decisions/quotas.md) | A quota is a number in each inode, and the stores count | current |
| [read-leases](decisions/read-leases.md) | Read leases | current |
| [readers-locks](decisions/readers-locks.md) | File locks for a read-only credential | current |
| [rebuilds](decisions/rebuilds.md) | Rebuilds take as much as leaves the farm alone | current |
| [receipts](decisions/receipts.md) | Receipts | current |
| [refusing-rings](decisions/refusing-rings.md) | Refusing rings, and the other calls that the mount cannot see | current |
| [relays](decisions/relays.md) | A home runs one step in its caller's name, and relays the others | current |
| [renames](decisions/renames.md) | A cheaper rename | current |
| [replica](decisions/replica.md) | The replica, apart from the server | current |
| [rescued-index](decisions/rescued-index.md) | A damaged index is rescued by buckets | current |
| [runtime](decisions/runtime.md) | The runtime: one mutex, and whoever holds it sends | current |
| [salvage](decisions/salvage.md) | A salvage that asks | current |
| [sealed-memory](decisions/sealed-memory.md) | A lost page lease breaks the seal of SQLite's index | current |
| [seals](decisions/seals.md) | A seal is an attribute that only rises, and it is laid from the top down | current |
| [second-claimants](decisions/second-claimants.md) | A server is the process that its peers reach | current |
| [seeing](decisions/seeing.md) | Seeing from the mounts, evicting by lease, and checking a moving tree | current |
| [sequences](decisions/sequences.md) | One version for the stripes that are written in order | current |
| [setting-aside](decisions/setting-aside.md) | When a store is set aside | current |
| [short-cuts-for-names](decisions/short-cuts-for-names.md) | Short cuts for ordinary changes of names | current |
| [simulator](decisions/simulator.md) | A simulator that can tell when it is blind | current |
| [snapshot-eras](decisions/snapshot-eras.md) | A snapshot is the end of an era | current |
| [stale-copies](decisions/stale-copies.md) | Sizes and link counts that the kernel discards | current |
| [stat-in-doubt](decisions/stat-in-doubt.md) | What a `stat` shows while a change across sets is in doubt | current |
| [state-machine](decisions/state-machine.md) | Parting the file system from the log | current |
| [stopped-clocks](decisions/stopped-clocks.md) | A clock that stands still | current |
| [stopping-in-doubt](decisions/stopping-in-doubt.md) | In doubt, a set stops and keeps everything | current |
| [store-heap](decisions/store-heap.md) | The heap: addresses that are never used twice | current |
| [store-log](decisions/store-log.md) | The log: two files, one frame in flight | current |
| [store-table](decisions/store-table.md) | The table: an LSM tree that only ever takes whole checkpoints | current |
| [stores-on-a-full-set](decisions/stores-on-a-full-set.md) | Stores on a full set | current |
| [sweep-time](decisions/sweep-time.md) | A mount keeps only the pages that it can drop in a fixed time | current |
| [takeover](decisions/takeover.md) | Taking over from a dead holder | current |
| [tokio](decisions/tokio.md) | The runtime on tokio, and why the hand-made one stays | current |
| [transactions](decisions/transactions.md) | One transaction protocol | current |
| [transport](decisions/transport.md) | A transport that knows no message, and a quicker build | current |
| [trust-and-holes](decisions/trust-and-holes.md) | Which admitted weaknesses are bugs | current |
| [two-lost-disks](decisions/two-lost-disks.md) | Going on after two lost disks and a missed write | current |
| [unasked-calls](decisions/unasked-calls.md) | Calls that the kernel answers without asking | current |
| [unmarked-requests](decisions/unmarked-requests.md) | What the kernel's requests leave out | current |
| [unrecorded-locks](decisions/unrecorded-locks.md) | Shared file locks on four servers | current |
| [unseen-mappers](decisions/unseen-mappers.md) | Mappers that the keeper cannot see | current |
| [volume-changes](decisions/volume-changes.md) | Commands that check first, and can be run again | current |
| [ways-to-pages](decisions/ways-to-pages.md) | A way to every node and page | current |
| [who-combines](decisions/who-combines.md) | Who combines: a server, although the holder is quicker on one hot file | current |
| [write-behind](decisions/write-behind.md) | Write-behind is a buffer above the log, and the log only keeps the lock | current |
| [write-flags-and-blocks](decisions/write-flags-and-blocks.md) | `RWF_APPEND`, `RWF_NOAPPEND` and `st_blocks` | current |
| [wrong-folders](decisions/wrong-folders.md) | Empty and old data folders on several servers | current |
