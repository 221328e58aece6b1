# The journal

One entry for each decision: the problem, the options with their numbers, and what we got wrong. Entries are dated by
the commits that they name, and are not rewritten when the code moves on. The older ones use words of our own, such as cell, stamp and
combiner; [words](words.md) translates them.

## The protocol

| | |
|---|---|
| [takeover](takeover.md) | What a new holder does with a dead one's records, and why seals became barriers |
| [salvage](salvage.md) | Why the operator chooses what a salvage keeps, writing off instead of erasing, and a store that was called healed too soon |
| [failed-recoveries](failed-recoveries.md) | Recovery entries that piled up in one row, and why a server needs only the newest |
| [diverged-stores](diverged-stores.md) | When a store that has diverged may catch up: one rule in place of three |
| [hopeless-retries](hopeless-retries.md) | Recoveries and repairs that cannot succeed until a server returns |
| [wrong-folders](wrong-folders.md) | Empty and old folders on several servers: generations, forks, the quarantine and the salvage |
| [names](names.md) | Transactions that hold one lock at a time, and the guard that could not keep up |
| [renames](renames.md) | What one rename costs, and how two directories decide it in one round trip |
| [transactions](transactions.md) | One protocol for every change of names, why the victim still votes, and a queue that forecasts victims |
| [holding-names](holding-names.md) | A rename away from a popular name that starved, and a hold that no vote waits for |
| [leader](leader.md) | Splitting the leader of a log into parts, moving `per-op` outside it, and explaining slow calls by sampling |
| [replica](replica.md) | Splitting the server into parts and into two crates, what that cost, and a salvage that left files unanswerable |
| [handoff](handoff.md) | Why a recalled holder does not linger; records in flight; what spares cost |
| [who-combines](who-combines.md) | A server or the holding client: both built, both timed |
| [loans](loans.md) | What the kernel may remember, and the gap that this leaves |
| [no-loans](no-loans.md) | Two ways in which that gap was wider than we had said, and why the kernel now remembers nothing |
| [nodes](nodes.md) | Renames that the kernel answered by itself, and directories that it had in two places |
| [names-in-use](names-in-use.md) | Workarounds that made the kernel drop live names and detach mounts, and what still rests on the order of its requests |
| [file-locks](file-locks.md) | Fencing a machine that has lost a file lock, and freeing a lock whose unlock cannot be saved |
| [lock-queue](lock-queue.md) | Waiting for a file lock in order and without polling, and why a turn still takes two syncs |
| [dead-relays](dead-relays.md) | A dead client's write that lands late, and how a failed call still stays as first seen |
| [sizes](sizes.md) | A newer kernel that hid a file's true size, and how it is made to show it |
| [stale-copies](stale-copies.md) | Sizes and link counts that the kernel discards, how it is made to take them, and what it leaves no way to fix |
| [permits](permits.md) | Checking a hot directory's permissions without a round trip |
| [homes](homes.md) | One server as the usual holder of each lock, and when a mount takes the lock instead |
| [read-leases](read-leases.md) | What a mount keeps under a lease, which parts are leased, and how a write finds its conflicts |
| [cold-reads](cold-reads.md) | Why a cold job and a cold tree were slow, contents that come with a lookup, and what stays over the budgets |
| [crowded-machine](crowded-machine.md) | Why hot writes waited among 600 mounts, the servers' priority, and huge pages and other things that gained nothing |
| [lease-timing](lease-timing.md) | The claims about homes and leases as tests, the ones that were false, and the figures |
| [state-machine](state-machine.md) | Parting the file system from the log: opaque state, typed operations, and what they cost |

## Speed

| | |
|---|---|
| [baseline](baseline.md) | The first version beside `per-op`, the floor and GlusterFS |
| [peak](peak.md) | 600 mounts at 90,000 operations a second: six bottlenecks, and faults under that load |
| [peak-again](peak-again.md) | Seven more bottlenecks, a guess that lost, and what is left |
| [busy-machines](busy-machines.md) | Spacing syncs, visiting files at a job's start, and three ideas that lost |
| [crowding](crowding.md) | Idle cores beside growing queues, and why fewer packets did not help |
| [packets](packets.md) | Where calls wait on separate machines, and six ways to send fewer packets |
| [lone-writer](lone-writer.md) | One write, microsecond by microsecond, and what made it quicker |
| [path-walk](path-walk.md) | Thirteen requests for a `stat`: polling, threads that reply, and who would gain access without `default_permissions` |
| [streams](streams.md) | Why a stream delayed the small calls of its mount, and what left the mutex |
| [bulk-data](bulk-data.md) | Why frames are bound by syncs and wake-ups, and how streams keep out of the way |
| [small-files](small-files.md) | Head starts for `rm -r` and `tar -x`, and how far that is from five times GlusterFS |
| [cost-of-the-fault-fixes](cost-of-the-fault-fixes.md) | What correctness under faults cost: up to a quarter of the rate, wherever a path is walked |
| [cost-of-the-bug-fixes](cost-of-the-bug-fixes.md) | What the fixes of the bugs below cost together: little on one machine, and over a third of large writes where the link is the limit |
| [cost-of-the-layers](cost-of-the-layers.md) | What the new structure cost in speed, and why the code grew |
| [trimming](trimming.md) | Thirteen special cases removed and timed: the eight that went, and the five that had to stay |
| [memory](memory.md) | Why a server grew, and why a mount stayed large |
| [scale](scale.md) | More sets, and more machines |
| [overload](overload.md) | How an overload fed itself, and why it now only slows programs down |
| [credits](credits.md) | Streams that starved their own mount and replies that nobody read: credits, a bulk connection, a window in place of backpressure, and what had to stay |
| [cheap-entries](cheap-entries.md) | What a small write costs the servers: a third less time and a quarter fewer bytes, where half was the aim |
| [index-reads](index-reads.md) | Requests that wait for their rows, pages that are read in jobs, and what still reads under the mutex |
| [soak](soak.md) | Half an hour of load, and five minutes of renames |
| [honest-peak](honest-peak.md) | Why `peak` was too kind, and how it became cold, complete and counted |
| [load-generator](load-generator.md) | Measuring while checking every answer |

## The parts

| | |
|---|---|
| [ids-and-tickets](ids-and-tickets.md) | Request ids, the floor, the fence and lock queues without a wall clock |
| [false-errors](false-errors.md) | An `EIO` with every server up, and decoding errors that passed for absence |
| [store-log](store-log.md), [store-heap](store-heap.md), [store-table](store-table.md) | One server's disk |
| [formats](formats.md) | An index used through its public interface, stored forms that can gain a field, and the bits of an inode's id |
| [setting-aside](setting-aside.md) | Telling damage from a limit or a bug, when the library does not |
| [ruined-inodes](ruined-inodes.md) | Garbage collection that one inode could stop, and turns in place of workers |
| [reclaiming](reclaiming.md) | `ENOSPC` on a disk full of dead cells, and why a writer now waits |
| [long-outages](long-outages.md) | Tombstones that starved every other chore, and tidying at a cost that does not grow |
| [volume-changes](volume-changes.md) | Commands that check first, ask, and can be run again |
| [metrics-server](metrics-server.md) | Idle sockets that silenced the metrics, and an alert that missed the worst case |
| [runtime](runtime.md) | Sockets and threads |
| [tokio](tokio.md) | Four runtimes on tokio, timed against ours, and the narrow gain for which ours stays |
| [loopback](loopback.md) | A server's own clients reach it through queues in memory |
| [transport](transport.md) | A transport that knows no message, a library for frames, forms on the wire, and a build in half the time |
| [permissions](permissions.md) | Checking the caller where the operation runs, and keeping the kernel's copy current |
| [write-flags-and-blocks](write-flags-and-blocks.md), [mount-options](mount-options.md) | `RWF_APPEND`, `st_blocks`, and what `mount -o` means |
| [mount-structure](mount-structure.md) | The mount's operations apart from the kernel's quirks, a `link` that failed, and a create that ran twice |
| [mount](mount.md) | FUSE, and its traps |
| [encryption](encryption.md), [credentials](credentials.md) | Keeping strangers out, and changing a volume while it runs |
| [seeing](seeing.md) | `top`, `evict`, `fsck` and metrics |

## The checks

| | |
|---|---|
| [bugs-found](bugs-found.md) | Every bug that they caught |
| [promises-checked](promises-checked.md) | Each promise's verdict on real processes under faults, before and after the fixes of the bugs below |
| [stalls](stalls.md) | Calls that took over a second, and answers that came before the sync |
| [limping-servers](limping-servers.md) | Doing without a server that is slow but answers: the first design, which was not safe under overload |
| [model-check](model-check.md) | Every state of small models |
| [read-leases-model](read-leases-model.md) | Read leases, with time as only an order, and fifteen ways to a stale answer |
| [simulator](simulator.md) | The real code in a world of faults, and bugs planted to test the test |
| [fault-tests](fault-tests.md), [power-cuts](power-cuts.md) | Real processes, and real machines |
| [random-histories](random-histories.md) | Random system calls on several real mounts, checked against a model |
| [racing-programs](racing-programs.md) | git, rsync, tar and shells racing on several mounts, with a local disk as the judge |
| [posix](posix.md) | pjdfstest, fsx, git, SQLite and the rest |
| [hostile-peers](hostile-peers.md) | One message that killed six servers: checking all input in one place, quotas, and an attacker for the simulator |
| [peers-keys](peers-keys.md) | Colliding keys, a guessed grant, a false count and a flooded log; and the wait after a long outage |
| [fuzzing](fuzzing.md) | The decoder, the servers and the log reader |

## Bugs

One entry for each bug that a review of 4a7cdd4 found, or that came to light while those were fixed.

| | |
|---|---|
| [bug-crossing-moves](bug-crossing-moves.md) | Two directory moves both succeeded, and cut both trees off from the root |
| [bug-old-mount-unmounts-new](bug-old-mount-unmounts-new.md) | Stopping an old mount's process unmounted its successor |
| [bug-stale-size-at-open](bug-stale-size-at-open.md) | A write-only `open` gave the kernel an old size, and an overlay's copy was cut short |
| [bug-killed-mount-never-ends](bug-killed-mount-never-ends.md) | A killed mount waited for itself, and its callers could not be killed |
| [bug-thread-shortage](bug-thread-shortage.md) | A brief shortage of threads hung large reads for good |
| [bug-tombstone-before-birth](bug-tombstone-before-birth.md) | A recovery of blank logs left a tombstone that deleted a later file |
| [bug-old-disk-revives-an-inode](bug-old-disk-revives-an-inode.md) | One old disk brought a removed directory back |
| [bug-old-disks-in-turn](bug-old-disks-in-turn.md) | Four old disks in turn brought deleted inodes back |
| [bug-dev-folder-of-another-user](bug-dev-folder-of-another-user.md) | Root's `dev up` followed links that any user had left in its folder |
| [bug-burst-of-small-reads](bug-burst-of-small-reads.md) | Thousands of small reads of one file froze its home's server for a minute |
| [bug-revocation-undone](bug-revocation-undone.md) | A revoked admin credential took the volume over when a disk was replaced |
| [bug-server-revoked-in-one-set](bug-server-revoked-in-one-set.md) | Revoking a server succeeded while a whole set had not heard |
| [bug-two-credentials-for-a-server](bug-two-credentials-for-a-server.md) | `volume replace` from a restored folder left the old server valid |
| [bug-forged-wal-batches](bug-forged-wal-batches.md) | A user's bytes passed for WAL batches, and all six stores started empty |
| [bug-torn-index-edit](bug-torn-index-edit.md) | A power cut during a checkpoint made a server discard its store |
| [bug-lost-wal](bug-lost-wal.md) | An emptied WAL went unnoticed |
| [bug-lost-extent-files](bug-lost-extent-files.md) | `heal` passed a store whose extent files were gone |
| [bug-sparse-file-written-twice](bug-sparse-file-written-twice.md) | Writing a sparse file twice stopped the whole set |
| [bug-slow-disk-memory](bug-slow-disk-memory.md) | A server with a slow disk grew without bound |
| [bug-readable-store](bug-readable-store.md) | Any local user could read a server's files |
| [bug-late-room](bug-late-room.md) | `ENOSPC` just before the room came back |
| [bug-deleted-rows](bug-deleted-rows.md) | Deleted rows slowed every scan, and kept their room |
| [A file lock left old pages and an old size](bug-lock-leaves-old-pages.md) | SQLite with `mmap_size` lost commits |
| [Writing a mapped page back undid a write or a truncation](bug-write-back-undoes-a-write.md) | Only the stored bytes are committed |
| [A `stat` beside a mapped store zeroed an append](bug-stat-zeroes-an-append.md) | The size rose before the last page was dropped |
| [SQLite's WAL mode lost commits across machines](bug-sqlite-wal-across-machines.md) | The second machine is refused |
| [`munmap` in an outage dropped its stores](bug-munmap-in-an-outage.md) | Write-back waits for the servers |
| [`copy_file_range` dropped stores to the same page](bug-copy-drops-stores.md) | The kernel makes such copies itself |
| [`sendfile` sent zeroes and sizes that a file never had](bug-sendfile-copies-zeroes.md) | The last page goes before the size rises |
| [bug-rot-in-quarantine](bug-rot-in-quarantine.md) | Damage in a quarantined copy stopped the repair of all other fragments |
| [bug-ruined-inode-stops-a-rebuild](bug-ruined-inode-stops-a-rebuild.md) | One ruined inode kept a replaced disk from ever catching up |
| [bug-large-recovery-entry](bug-large-recovery-entry.md) | A forged recovery entry grew past the size of a frame when it was adopted |
| [bug-many-transaction-records](bug-many-transaction-records.md) | Garbage collection began all of a ruined inode's calls at once |
| [bug-hung-disk-keeps-a-dead-lock](bug-hung-disk-keeps-a-dead-lock.md) | One hung disk held up garbage collection, and so a dead machine's file lock |
| [bug-quarantine-fills-the-disk](bug-quarantine-fills-the-disk.md) | Copies in quarantine gave a false `ENOSPC` while one server was down |
| [bug-full-server-stays-behind](bug-full-server-stays-behind.md) | A server that was too full for a truncation never caught up |
| [bug-busy-file-never-heals](bug-busy-file-never-heals.md) | A repair could not keep up with steady scattered writes |
| [bug-readers-stop-a-writer](bug-readers-stop-a-writer.md) | Two read-only sessions kept a writer from its lock for good |
| [bug-requests-outside-every-quota](bug-requests-outside-every-quota.md) | Requests that waited for a busy home took memory without limit |
| [bug-callers-use-up-descriptors](bug-callers-use-up-descriptors.md) | With a low limit on open files, strangers made servers exit |
| [bug-small-openings](bug-small-openings.md) | Escape sequences in names, a readable log, and two leaks in the transport |
| [bug-failed-write-truncates](bug-failed-write-truncates.md) | A failed asynchronous write cut off other machines' appends |
| [bug-asynchronous-append-overwrites](bug-asynchronous-append-overwrites.md) | `RWF_APPEND` through `libaio` or `io_uring` overwrote another machine's append |
| [bug-plain-writes-refused](bug-plain-writes-refused.md) | The guard against that gave `EINTR` to `fio`, and to `echo` in a container |
| [bug-busy-setter-blocks-stat](bug-busy-setter-blocks-stat.md) | One user's busy thread held up everybody's `stat` of a file |
| [bug-reading-proc-deadlocks](bug-reading-proc-deadlocks.md) | Reading a thread's state in `/proc` could deadlock the mount |
| [bug-one-user-takes-all-locks](bug-one-user-takes-all-locks.md) | One user could take all of a mount's file locks |
| [bug-moved-directory](bug-moved-directory.md) | After another machine's move, `..` was the old parent, and a look at the old path detached the mounts beneath |
| [bug-deleting-takes-memory](bug-deleting-takes-memory.md) | Deleting a fragmented file took memory without limit |
| [bug-no-inodes](bug-no-inodes.md) | A disk without free inodes gave `EIO`, and not `ENOSPC` |
| [bug-xfs-false-enospc](bug-xfs-false-enospc.md) | Small XFS disks gave a false `ENOSPC` |
| [bug-writes-crowd-out-pings](bug-writes-crowd-out-pings.md) | A mount's own writes cost it its open files, its file locks and its connections |
| [bug-pause-deletes-open-file](bug-pause-deletes-open-file.md) | A pause of the servers, or a short one of the mount, deleted an open file |
| [bug-cache-outgrows-its-limit](bug-cache-outgrows-its-limit.md) | The cache held up to 256 times what it counted |
| [bug-readers-starve-truncation](bug-readers-starve-truncation.md) | Readers starved the truncation of a large sparse file |
| [bug-hung-disk-stops-reads](bug-hung-disk-stops-reads.md) | One hung disk made reads of a busy file hang for 100 s |
| [bug-server-waits-for-its-index](bug-server-waits-for-its-index.md) | A server answered nothing while its index committed, so slow disks gave `EIO` |
| [bug-recovery-awaits-dropped-promise](bug-recovery-awaits-dropped-promise.md) | A recovery held the lock for 3 s, waiting for a promise that had been dropped |
| [bug-bad-disk-stalls-first-entry](bug-bad-disk-stalls-first-entry.md) | One slow, hung or full disk made creates and renames take 3 s |
| [bug-large-entry-on-three-servers](bug-large-entry-on-three-servers.md) | With five servers back, a file that was getting large writes stayed unreadable |
| [bug-open-of-a-doomed-file](bug-open-of-a-doomed-file.md) | An `open` could succeed on a file that was deleted, or about to be |
| [bug-overloaded-home-loses-its-lease](bug-overloaded-home-loses-its-lease.md) | An overloaded home asked for too short a lease, and lost its grants |
| [bug-watchers-slow-a-hot-file](bug-watchers-slow-a-hot-file.md) | Forty machines that shared one file all waited for each other at every write |
| [bug-kernels-size-and-owner](bug-kernels-size-and-owner.md) | Copies and asynchronous reads stop at the kernel's old size, and a new owner's `fchmod` is refused (left on a paused mount) |
| [bug-large-write-tears-a-stripe](bug-large-write-tears-a-stripe.md) | The kernel cut a large write inside a stripe, and a reader saw the first part alone |
| [bug-libaio-list-tears-a-stripe](bug-libaio-list-tears-a-stripe.md) | The same, for many small buffers through `libaio` |
| [bug-false-parent](bug-false-parent.md) | A directory with a false parent hung every rename between directories on a mount |
| [bug-false-cached-reply](bug-false-cached-reply.md) | A made-up cached reply crashed another machine's mount |
| [bug-move-into-deep-tree](bug-move-into-deep-tree.md) | A move into a very deep tree never ended |
| [bug-idle-lock-waiters](bug-idle-lock-waiters.md) | Thousands of idle waiters for file locks saturated a home |
| [bug-lock-keys](bug-lock-keys.md) | Each lock and unlock left a deleted key in the index |
| [bug-colliding-names](bug-colliding-names.md) | A listing left out names that have the same hash |
| [bug-statfs-in-an-outage](bug-statfs-in-an-outage.md) | `statfs` succeeded with zeroes in an outage |
| [bug-false-enotempty](bug-false-enotempty.md) | `rmdir` gave `ENOTEMPTY` for a name that always led to an empty directory |
| [bug-no-longer-sticky](bug-no-longer-sticky.md) | A directory that was no longer sticky gave `EPERM` |
| [bug-refusal-moves-times](bug-refusal-moves-times.md) | A refused `rmdir`, or a rename that lost a race, moved times |
| [bug-links-use-the-reserve](bug-links-use-the-reserve.md) | Links used up a full volume's reserve, and then nothing could be deleted |
| [bug-creates-use-the-reserve](bug-creates-use-the-reserve.md) | Creates in a full set's directories used up its reserve |
| [bug-deadline-fails-an-overload](bug-deadline-fails-an-overload.md) | The deadline of retries failed calls that only lost races in an overload |
| [bug-undecided-histories](bug-undecided-histories.md) | The simulator's checker left some histories undecided, and overflowed its stack on long ones |
| [bug-renames-starve-a-file](bug-renames-starve-a-file.md) | Renames of a file kept its `chmod`, its truncation and its locks out |
| [bug-stat-in-doubt](bug-stat-in-doubt.md) | Open: a `stat` depends on another set while a change of names is in doubt |
| [bug-contended-name](bug-contended-name.md) | Calls that lost a race for a popular name kept losing to younger ones |
| [bug-lookup-waits-for-its-page](bug-lookup-waits-for-its-page.md) | A lookup after a listing waited 5 s for the set of another entry |
| [bug-answer-deleted-with-its-inode](bug-answer-deleted-with-its-inode.md) | Why a short outage no longer gives `EIO` for an inode that is removed meanwhile |
| [bug-each-refusal-waits](bug-each-refusal-waits.md) | With two servers down, each refused change blocked its directory for 5 s |
| [bug-busy-directory](bug-busy-directory.md) | `rmdir`, `utimes` and `stat` of a busy directory starved |
| [bug-listing-beside-read-only-set](bug-listing-beside-read-only-set.md) | A busy directory could not be listed while another set was read-only |
| [bug-patience-for-each-intent](bug-patience-for-each-intent.md) | After an outage, each abandoned intent cost a second |
| [`sendfile` sent old bytes through a descriptor that stayed open](bug-sendfile-sends-old-bytes.md) | A write elsewhere waits until the pages are dropped |
| [bug-salvage-destroys-intact-stripes](bug-salvage-destroys-intact-stripes.md) | A repair overwrote good fragments that lay between two lost stripes |
| [bug-status-on-old-evidence](bug-status-on-old-evidence.md) | An old volume file hid a dead set, and a server that was cut off passed for in sync |
| [bug-inode-numbers-used-twice](bug-inode-numbers-used-twice.md) | A restore or an interrupted salvage gave ids out again, and a first create needed set 0 |
| [bug-unlucky-restore](bug-unlucky-restore.md) | With right clocks a restore is certain to use no id again; and the proof that some odds must stay |
| [bug-two-lost-disks-wait-for-each-other](bug-two-lost-disks-wait-for-each-other.md) | A recovery allowed for a third lost disk, and so kept two from being rebuilt |
| [bug-revert-hidden-by-other-writers](bug-revert-hidden-by-other-writers.md) | A server now remembers the very count that it told each client |
| [bug-reverted-memory](bug-reverted-memory.md) | Mounts now notice virtual machines that have gone back with their memory |
| [bug-entry-under-a-false-key](bug-entry-under-a-false-key.md) | A directory with an entry under a false key could never be listed again |
| [bug-names-that-lead-nowhere](bug-names-that-lead-nowhere.md) | A dangling name, or an entry that does not decode, could not be removed |
| [bug-salvage-undoes-a-saved-write](bug-salvage-undoes-a-saved-write.md) | A write that two lost disks left on three servers was dropped by the next recovery |
| [bug-salvaged-store-forgets-its-loss](bug-salvaged-store-forgets-its-loss.md) | After two lost WALs, a salvage and a restart, a recovery dropped a saved write |
| [bug-forecast-ignores-damage](bug-forecast-ignores-damage.md) | A salvage forecast no loss from stores without fragments |
| [bug-no-room-to-compact](bug-no-room-to-compact.md) | A nearly full disk stopped all checkpoints, and then the server's start |
| [bug-ctime-of-a-late-resolve](bug-ctime-of-a-late-resolve.md) | A file's ctime moved when an outage ended |
| [bug-second-mount-ignored](bug-second-mount-ignored.md) | `mount -t sixfold` succeeded without mounting |
| [bug-create-waits-for-declining-homes](bug-create-waits-for-declining-homes.md) | With no link between the servers, one create in 1,024 took 2 s |
| [bug-repaired-store-called-diverged](bug-repaired-store-called-diverged.md) | A late witness left a set read-only, with one other server down or after a restart |
| [bug-mounts-read-older-bytes](bug-mounts-read-older-bytes.md) | Mounts now notice disks that have gone back; and the proof of what nobody can notice |
| [bug-recovery-while-connecting](bug-recovery-while-connecting.md) | A new client began a recovery before all its connections were up |
| [bug-sound-inode-called-ruined](bug-sound-inode-called-ruined.md) | Full disks or broken links made a rebuild give up on a sound file |
| [bug-late-stat-sees-a-false-size](bug-late-stat-sees-a-false-size.md) | On Linux 7.3, a `stat` that woke late could show a size that the file never had |
| [bug-locks-hides-waiters](bug-locks-hides-waiters.md) | `sixfold locks` left out the waiters of a busy mount, and did not say so |
| [bug-write-back-taken-for-a-write](bug-write-back-taken-for-a-write.md) | A `chmod` beside a mapping could still zero another machine's append |
| [bug-mount-refuses-a-sound-set](bug-mount-refuses-a-sound-set.md) | A mount that had been out of touch took losses that came in turn for one fault |
| [bug-slow-link-fails-large-writes](bug-slow-link-fails-large-writes.md) | A large write over a slow link failed, above all if another machine used the file |
| [bug-gate-holds-calls-back](bug-gate-holds-calls-back.md) | The gate delayed an outage's error, and held far mounts and watchers back |
| [bug-rest-at-idle-servers](bug-rest-at-idle-servers.md) | A mount paused between calls for a queue that was on its own link, or had gone |
| [bug-overload-by-streams](bug-overload-by-streams.md) | Nothing held back an overload by mounts that were also streaming |
| [bug-long-lock-queue](bug-long-lock-queue.md) | A call failed after 100 s in a lock's queue that was moving |
| [bug-overload-fails-calls](bug-overload-fails-calls.md) | A heavy overload failed calls, ended healthy leases and outlasted its load |
| [bug-slow-set-starves-a-rename](bug-slow-set-starves-a-rename.md) | Readers aborted every attempt of a rename whose victim was in a slow set |
| [bug-append-behind-streams](bug-append-behind-streams.md) | A small append waited over a second behind its mount's own streams |
| [bug-overloaded-disks-fail-a-read](bug-overloaded-disks-fail-a-read.md) | Overloaded disks starved a read of a busy file, and then failed it |
| [bug-deaf-server-keeps-its-locks](bug-deaf-server-keeps-its-locks.md) | A server that could send but not hear kept its locks for 3.6 s |
| [bug-zeroes-taken-for-stores](bug-zeroes-taken-for-stores.md) | A write-back could still commit a zero over an append, or drop a store of zero |
| [bug-revoked-caller-at-a-starting-server](bug-revoked-caller-at-a-starting-server.md) | A server that had not yet met its peers served a revoked credential |
| [bug-pages-of-a-huge-item](bug-pages-of-a-huge-item.md) | Reads of one huge item took gigabytes of a server's memory |
| [bug-release-waits-for-answered-recalls](bug-release-waits-for-answered-recalls.md) | A lost reader held a lock up for as long as the live readers' leases lasted |
| [bug-release-passes-a-delayed-answer](bug-release-passes-a-delayed-answer.md) | A home gave up its lock before a reader had answered both of its recalls |
| [bug-limping-server](bug-limping-server.md) | A server that was far, starved or behind a bad link kept its work, and calls took up to 6 s |
| [bug-read-into-mapping](bug-read-into-mapping.md) | Bytes that `read` put into a shared mapping were lost |
| [bug-lock-on-another-file](bug-lock-on-another-file.md) | A lock on one file did not guard a mapping of another |
| [bug-racing-truncations](bug-racing-truncations.md) | Truncations on several machines stalled a mapped file, and `sendfile` sent zeroes |
| [bug-lmdb-across-machines](bug-lmdb-across-machines.md) | Two machines could use one LMDB database at once |
| [bug-root-trusts-a-named-folder](bug-root-trusts-a-named-folder.md) | Root's commands obeyed folders and links that another user controlled |
| [bug-cut-off-server-stops-serving](bug-cut-off-server-stops-serving.md) | Servers that had been cut off from their peers for 5 minutes refused a mount that reached all six |
| [bug-lying-server](bug-lying-server.md) | Open: one server's credential can stop its set. Two attempts, and why they failed |
| [bug-revoked-caller-at-a-cut-off-server](bug-revoked-caller-at-a-cut-off-server.md) | A server that was cut off from its peers, or had only unsigned news, served a revoked credential |
| [bug-writer-tampers-with-the-counter](bug-writer-tampers-with-the-counter.md) | A writer could delete or set a set's counter of inode numbers |
| [bug-limits-beyond-the-memory](bug-limits-beyond-the-memory.md) | One credential could take 20 GB of a server that had less |
| [bug-memory-outside-the-quotas](bug-memory-outside-the-quotas.md) | Three tables of a server's could grow far beyond its limits |
| [bug-one-servers-word](bug-one-servers-word.md) | Open: a stolen server's credential can stop its set |
| [bug-unsigned-description](bug-unsigned-description.md) | Open: three stolen credentials fool a node whose volume file is not signed |
| [bug-creates-without-the-counter](bug-creates-without-the-counter.md) | Creates failed if no home could lead the counter, or a writer took their ids |
| [bug-ruins-wait-in-turn](bug-ruins-wait-in-turn.md) | Entries that never settle made a rebuild take hours |
| [bug-storm-of-refused-tickets](bug-storm-of-refused-tickets.md) | A client whose tickets were refused asked again without a pause |
| [bug-working-directory-marked-dead](bug-working-directory-marked-dead.md) | A racing `rmdir` had the kernel take a live working directory for removed |
| [bug-racing-renames-wrong-errors](bug-racing-renames-wrong-errors.md) | A rename that raced with another machine got `EEXIST` or `EINVAL` wrongly |
| [bug-link-refused-by-a-double-count](bug-link-refused-by-a-double-count.md) | The kernel subtracted one `unlink` twice, and refused a `link` |
| [bug-overlay-copies-an-old-time](bug-overlay-copies-an-old-time.md) | Overlayfs was given an old time for a directory that had been busy |
| [bug-laggard-cut-off-from-a-source](bug-laggard-cut-off-from-a-source.md) | A write failed because its fifth server reached too few peers to catch up |
| [bug-forged-relay](bug-forged-relay.md) | A writer could give any contents to a server whose repair it relayed |
| [bug-home-unaware-that-it-lags](bug-home-unaware-that-it-lags.md) | A home that was refused all leases kept its callers waiting for ever |
| [bug-unsound-fifth-server](bug-unsound-fifth-server.md) | One broken link and one full or hung disk gave `ENOSPC` or `EIO` |
| [bug-census-misses-a-move](bug-census-misses-a-move.md) | `fsck --repair` could take a file that was being moved for an orphan |
| [bug-restored-name-deletes-a-file](bug-restored-name-deletes-a-file.md) | Removing a name that a restore had brought back deleted a file that had another |
| [bug-local-locks](bug-local-locks.md) | A lock on a directory or special file binds only one machine (open) |
| [bug-new-owner-refused](bug-new-owner-refused.md) | After another machine's `chown`, the kernel refused the new owner's `fchmod` |
| [bug-refresher-lost-the-path](bug-refresher-lost-the-path.md) | A mount without privilege stopped following a file that had been renamed |
| [bug-mkdir-gets-estale](bug-mkdir-gets-estale.md) | `mkdir` got `ESTALE` for a directory that another machine had moved |
| [bug-two-nodes-of-one-file](bug-two-nodes-of-one-file.md) | Two nodes of one file did not hear of each other's changes |
| [bug-stale-rollback-journal](bug-stale-rollback-journal.md) | A paused machine's SQLite journal undid another machine's commits |
| [bug-database-name-forgotten](bug-database-name-forgotten.md) | A second machine got into an SQLite database while `find` ran |
| [bug-own-write-drops-set-id](bug-own-write-drops-set-id.md) | A hidden caller's `fchmod` was refused after a write had dropped a set-id bit |
| [bug-running-program](bug-running-program.md) | Open: another machine can overwrite a running program |
| [bug-hidden-truncation](bug-hidden-truncation.md) | A hidden caller's `ftruncate` was refused on one machine |
| [bug-created-file-stays-empty](bug-created-file-stays-empty.md) | A file that was opened by a create could stay empty for the kernel |
| [bug-unchanged-store](bug-unchanged-store.md) | A store of the value that an old page showed was dropped |
| [bug-status-forgets-damage](bug-status-forgets-damage.md) | `status` forgot the files beyond repair at a restart |
| [bug-beyond-a-salvage](bug-beyond-a-salvage.md) | Two lost folders, orphans, undecodable items and stopped clocks: what each does, and why it stays |
| [bug-lost-and-found-is-lost](bug-lost-and-found-is-lost.md) | A repair adopted nothing if `/lost+found` led nowhere |
| [bug-repair-keeps-the-wrong-name](bug-repair-keeps-the-wrong-name.md) | `fsck --repair` hid a directory in `/lost+found`, or took it out of a private one |
| [bug-repair-leaves-a-count-too-high](bug-repair-leaves-a-count-too-high.md) | A file that had lost one of its names in a restore could never be deleted |
| [bug-revocation-stops-cut-off-servers](bug-revocation-stops-cut-off-servers.md) | Mounts now carry the signed description to servers that nobody else reaches |
| [bug-salvaged-orphans](bug-salvaged-orphans.md) | Files that a salvage brought back had no name, and could not be removed |
| [bug-lost-lock-guards-nothing-else](bug-lost-lock-guards-nothing-else.md) | A machine that had lost its lock wrote SQLite's journal, and undid others' commits |
| [bug-lost-lock-wrong-processes](bug-lost-lock-wrong-processes.md) | A lost lock stopped the wrong processes, and gave the wrong error |
| [bug-lost-lock-heirs](bug-lost-lock-heirs.md) | A lost lock missed those who had inherited it, and stopped those who had left it |
| [bug-late-release](bug-late-release.md) | A lock still counted after its last `close`, when many files were closed at once |
| [bug-close-commits-for-all](bug-close-commits-for-all.md) | Each command of a script with a `flock` emptied other programs' mappings |
| [bug-zombie-first-thread](bug-zombie-first-thread.md) | A program with threads wrote its stores back as it exited, although it had lost its lock |
| [bug-prefetch-flood](bug-prefetch-flood.md) | One program's prefetch stalled the whole mount |
| [bug-worker-not-told](bug-worker-not-told.md) | A worker's store was refused for its sibling's lost lock, and its `msync` returned 0 |
| [bug-model-false-alarms](bug-model-false-alarms.md) | The histories' model rejected two legal histories with a long pause |
| [bug-change-outlives-its-lock](bug-change-outlives-its-lock.md) | A change that was under way landed after a failed unlock had cost the lock |
| [bug-gaps-in-the-journal-fence](bug-gaps-in-the-journal-fence.md) | Two gaps in the fence on SQLite's journals, and a false error |
| [bug-futile-refresh](bug-futile-refresh.md) | Two kinds of call waited for a refresh that could not come |
| [bug-unsaved-revocation](bug-unsaved-revocation.md) | `credential revoke` succeeded although no server had saved the revocation |
| [bug-backup-over-a-store](bug-backup-over-a-store.md) | A backup that was copied over the data folders restored nothing |
| [bug-status-too-hopeful](bug-status-too-hopeful.md) | `status` counted a server with an empty or hung disk as a full voter |
| [bug-unstarted-set](bug-unstarted-set.md) | `evict`, `fsck` and `heal` failed while an added set had not been started |
| [bug-locks-under-a-bind-mount](bug-locks-under-a-bind-mount.md) | `locks` showed another file under a bind mount of a subdirectory |
| [bug-ring-read-in-two-parts](bug-ring-read-in-two-parts.md) | A read through `io_uring` joined a file's old bytes to its newer tail |
| [bug-locks-of-another-volume](bug-locks-of-another-volume.md) | `locks` took a path on a mount of another volume for one of its own |
| [bug-long-pause](bug-long-pause.md) | A long pause of a mount failed the calls that were under way |
| [bug-mounted-over-in-an-outage](bug-mounted-over-in-an-outage.md) | `mount -a` laid a second mount over a live one while a set was down |
| [bug-unnamed-losses](bug-unnamed-losses.md) | The logs named only the first of the files that a salvage left unreadable |
| [bug-remounted-lock](bug-remounted-lock.md) | A program went on without its lock through a new mount (fixed for takers and their descendants) |
| [bug-lost-lock-reads](bug-lost-lock-reads.md) | A program that only reads is never told of its lost lock (fixed for the locked file) |
| [bug-forecast-of-an-empty-set](bug-forecast-of-an-empty-set.md) | A salvage that left a set empty forecast no loss |
| [bug-empty-chown](bug-empty-chown.md) | `chown(-1, -1)` kept the set-id bits |
| [bug-slow-open-of-a-replaced-name](bug-slow-open-of-a-replaced-name.md) | A slow `open` of a name that others keep replacing got `ESTALE` |
| [bug-created-file-deleted](bug-created-file-deleted.md) | A file that had just been created was deleted under its descriptor |
| [bug-queued-prefetch](bug-queued-prefetch.md) | A prefetch kept a `flock` beyond its last `close` (partly open) |
| [bug-cramped-set](bug-cramped-set.md) | New files go to a nearly full set, beside an empty one (open) |
| [bug-goodbye-frees-locks](bug-goodbye-frees-locks.md) | A mount that was told to stop freed its file locks ahead of its writes |
| [bug-untraced-heir](bug-untraced-heir.md) | A worker that the mount could not trace stored over the next holder |
| [bug-far-directory-move](bug-far-directory-move.md) | A far mount cannot move a directory into a busy tree (open) |
| [bug-restarts-keep-locks](bug-restarts-keep-locks.md) | A dead machine's file locks outlast a rolling restart (open) |
| [bug-slow-rolling-restart](bug-slow-rolling-restart.md) | Calls took over a second while the servers were restarted in turn |
| [bug-locks-lags](bug-locks-lags.md) | `locks` missed a file lock that had just been granted |
| [bug-late-mtime](bug-late-mtime.md) | `setxattr` moved a directory's mtime (partly open) |
| [bug-restart-and-pause](bug-restart-and-pause.md) | A restart and a short pause together deleted open files |
| [bug-no-room-beside-a-damaged-store](bug-no-room-beside-a-damaged-store.md) | Two damaged stores on disks over half full never healed, and `status` gave advice that could not work |
| [bug-prefetch-and-exec](bug-prefetch-and-exec.md) | A prefetch and an `execve` could deadlock the mount |
| [bug-second-salvage](bug-second-salvage.md) | A second salvage brought back what the first had found deleted |
| [bug-interrupted-take-back](bug-interrupted-take-back.md) | Files stay absent if the salvage that takes them back is interrupted (open) |
| [bug-salvage-not-taken-back](bug-salvage-not-taken-back.md) | A salvage of the wrong side could not be taken back |
| [bug-stores-under-a-new-lock](bug-stores-under-a-new-lock.md) | After one lost lock, stores under later locks were lost too |
| [bug-spent-reserve](bug-spent-reserve.md) | With a server down and a disk out of reserve, changes got `EIO`. Deletions still fail (open) |
| [bug-reconnect-doubts-file-locks](bug-reconnect-doubts-file-locks.md) | A new connection put a mount's file locks in doubt, and a healthy set gave `EROFS` |
| [bug-directory-undercounted](bug-directory-undercounted.md) | Dropping an entry under a false key left a large directory counting too few |
| [bug-repair-waits-for-a-hung-source](bug-repair-waits-for-a-hung-source.md) | A repair that writes needed waited 10 s for a hung disk |
| [bug-entry-for-a-disk-that-takes-none](bug-entry-for-a-disk-that-takes-none.md) | Writes waited 3 s for a disk that was known to take nothing |
