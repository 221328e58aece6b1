<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: the mount and its kernel

## Behind a known issue or a limit

- [Three bugs after a lost page lease](after-a-lost-page-lease.md)
- [Binds that outlast their mount point, or their file's name](binds.md)
- [A truncation that was under way could be seen on one machine, and then missed on another](cut-seen-then-missed.md)
- [A read on a dead mount got `EPERM`](dead-mount-says-not-permitted.md)
- [Before Linux 6.18, `syncfs` saved neither writes nor stores](early-syncfs.md)
- [What an attempt to break the fence found](gaps-in-the-fence.md)
- [A mount whose large packets vanish keeps its page lease](jammed-holder-keeps-its-lease.md)
- [A killed mount never ended](killed-mount-never-ends.md)
- [A stat could show a size that the file never had](late-stat-sees-a-false-size.md)
- [A sleeper on a mapped mutex is never woken](mapped-mutex-sleeper.md)
- [A file's new owner was refused](new-owner-refused.md)
- [Plain calls were taken for hidden ones](plain-calls-taken-for-hidden.md)
- [Positions stayed wrong after appends had overlapped](racing-appenders.md)
- [With two servers down, reads missed another machine's stores](reads-pass-unsaved-stores.md)
- [Another machine's rename passes a stalled writer's unsaved writes](rename-elsewhere-passes-writes.md)
- [A restart let a running program be overwritten](restart-forgets-a-running-program.md)
- [Calls on a mapped file take over a second on busy cores](slow-turns-on-busy-cores.md)
- [A kernel goes on showing a sealed tree that is gone](stale-sealed-tree.md)
- [A store vanished after another thread's copy or hole](store-after-copy-or-hole.md)
- [Stores without the lease were lost, and hung a truncation](stores-without-a-lease.md)
- [Another build of Linux 7.3 failed tests that had passed](two-builds-of-one-kernel.md)
- [A truncation that waited for its servers kept old pages mapped](waiting-truncation-keeps-old-pages.md)

## The others

- [A seek was answered, and a notice confirmed, because a wait had run out](answered-by-timer.md)
- [A hidden append landed in a hole that a truncation had left](append-lands-in-a-hole.md)
- [An append left its position at another machine's bytes](append-positions.md)
- [One call showed an append, and a later one missed it](append-seen-then-missed.md)
- [An asynchronous append overwrote another machine's](asynchronous-append-overwrites.md)
- [A truncation kept its lease behind another mount's fault](barrier-behind-a-fault.md)
- [A busy thread held up everybody's stat](busy-setter-blocks-stat.md)
- [Each command of a script with a `flock` emptied other programs' mappings](close-commits-for-all.md)
- [`copy_file_range` stored zeroes that its source never had](copied-zeroes.md)
- [`copy_file_range` dropped stores to the same page](copy-drops-stores.md)
- [An overlay's copy lacked its `trusted.` attributes](copy-up-drops-trusted-attributes.md)
- [A long copy within a file waited for its own cover](copy-within-a-file-hangs-it-for-good.md)
- [Hidden writes from mappings deadlocked two machines](covers-wait-for-each-other.md)
- [A writer that was cut off overwrote a running program](cut-off-writer-overwrites-a-running-program.md)
- [A reader that missed a file's home never recalled another machine's mapping](cut-reader-never-recalls-a-mapping.md)
- [Another machine's truncation zeroed bytes that were already in a pipe](cut-zeroes-a-pipe.md)
- [One `stat` in a deep tree froze a whole mount](deep-folder-freezes-mount.md)
- [A working directory kept its old parent if the new path was hard to walk](deep-move.md)
- [`rm ../x` deleted the old parent's file, long after a short outage](dot-dot-stays-at-the-old-parent.md)
- [One set's unsaved writes stopped every rename and unlock of their mount](down-set-holds-renames-and-unlocks.md)
- [`chown(-1, -1)` kept the set-id bits](empty-chown.md)
- [A change that failed and landed stayed unseen on its own machine](failed-change-leaves-old-copies.md)
- [A failed asynchronous write truncated its file](failed-write-truncates.md)
- [After `umount -f`, mappings keep their old bytes](forced-unmount-keeps-old-pages.md)
- [One unmapped id in an access list shut everybody out](foreign-id-in-list-locks-folder.md)
- [A restarted server forgot the time that it had granted for a sweep](forgotten-sweep-time.md)
- [Requests about snapshots and sealed files went their own way](frozen-requests-pass-the-meter.md)
- [Two kinds of call waited for a refresh that could not come](futile-refresh.md)
- [After a mount has been out of touch](gaps-in-notices.md)
- [Handles of live files gave `ESTALE`](handles-go-stale.md)
- [A hidden caller's truncation kept a mapped file from other machines for 5 s](hidden-truncation-keeps-its-lease.md)
- [A hidden caller's `ftruncate` was refused on one machine](hidden-truncation.md)
- [A hidden `utimensat` waited 10 s](hidden-utimensat.md)
- [A hold waited for another set's outage](hold-behind-another-set.md)
- [Calls that go by the kernel's old size or owner](kernels-size-and-owner.md)
- [A job that was killed inside `open` froze its new file's end](killed-creator-freezes-file-end.md)
- [A killed mount tore a stripe of a write through a ring](killed-mount-tears-a-ring-write.md)
- [A large write tore a stripe](large-write-tears-a-stripe.md)
- [A ring's append landed inside the file after a pause](late-notice-hides-a-gap.md)
- [A late notice outranked a newer answer, and a write after `lseek` destroyed data](late-notice.md)
- [A late `stat` of a closed file zeroed a page](late-stat-zeroes-a-page.md)
- [A list of small buffers through libaio tore a stripe](libaio-list-tears-a-stripe.md)
- [A writer that missed two servers held its files for as long](limping-writer-holds-its-files.md)
- [A ring's linked entry passed for the plain call before it](linked-ring-entry-passes-for-a-plain-call.md)
- [Two machines could use one LMDB database at once](lmdb-across-machines.md)
- [Freeing a lock file saved no stores](lock-file-saves-no-stores.md)
- [A lock from the end of a file covered other bytes](lock-from-a-false-end.md)
- [One long append made a lone program's later positions wrong](long-append-falsifies-positions.md)
- [A long append was cut inside stripes](long-append-is-cut-inside-a-stripe.md)
- [A lookup after a listing waited for another set](lookup-waits-for-its-page.md)
- [A rename that lost its race detached the mounts beneath its target](losing-rename-unmounts.md)
- [A mount that had lost a lock still took stores](lost-lock-holder-still-stores.md)
- [A lowering ended early if the file had grown back](lowering-ends-early.md)
- [One user's private binds stalled everybody's renames](many-mounts-stall-other-users.md)
- [A page that was read in an outage stayed stale for good](mapping-stays-stale-after-an-outage.md)
- [`mkdir` got `ESTALE` for a directory that another machine had moved](mkdir-gets-estale.md)
- [An `mmap` beside an overwrite deadlocked its process in the kernel](mmap-beside-a-write-deadlocks.md)
- [A waiting mount gave up beside a server that was behind or had a new disk](mount-gives-up-beside-a-new-disk.md)
- [`mount -a` laid a second mount over a live one while a set was down](mounted-over-in-an-outage.md)
- [The kernel acted on a moved directory's old place](moved-directory.md)
- [A name gave `EINTR` for ever](moved-out-folder-blocks-its-name.md)
- [`munmap` in an outage dropped its stores](munmap-in-an-outage.md)
- [`munmap` returned before its stores were committed](munmap-returns-before-the-commit.md)
- [Workarounds that dropped live names](names-in-use.md)
- [A set that filled up lost writes that had returned](nearly-full-set-answers-early.md)
- [Appends stalled for seconds whenever a shared log was new](new-log-stalls-appenders.md)
- [NFS's `COMMIT` vouched for writes that were lost](nfs-commit-hides-lost-writes.md)
- [A false `EPERM` after `chmod -t`](no-longer-sticky.md)
- [Stopping an old mount unmounted the new one](old-mount-unmounts-new.md)
- [A cut of one second hid and destroyed writes that had returned](one-second-cut-hides-writes.md)
- [An overlay copied a directory's old time](overlay-copies-an-old-time.md)
- [Page-ins and writes were overtaken by one page lease after another](overtaken-behind-a-lease.md)
- [A mount took its own exchange for another machine's move](own-exchange-is-followed.md)
- [A hidden caller's `fchmod` was refused after a write had dropped a set-id bit](own-write-drops-set-id.md)
- [A check went by an old mode, and a `chmod` stalled a shared log](permissions-by-timer.md)
- [The guard against misplaced appends refused ordinary writes](plain-writes-refused.md)
- [Turning write-behind off destroyed writes that had returned](policy-off-loses-writes.md)
- [What was made while write-behind was turned off kept it](policy-off-misses-new-files.md)
- [A prefetch and an `execve` could deadlock the mount](prefetch-and-exec.md)
- [One program's prefetch stalled the whole mount](prefetch-flood.md)
- [A prefetch of a file that was open only to write hung the whole mount](prefetch-of-a-write-only-file.md)
- [A look into `/proc` could stop the whole mount](proc-read-hangs-mount.md)
- [Appends beside another machine's truncation left wrong positions](queued-appends.md)
- [A prefetch kept a `flock` beyond its last `close`](queued-prefetch.md)
- [Truncations on several machines stalled a mapped file, and `sendfile` sent zeroes](racing-truncations.md)
- [Just after a truncation, a mapping missed another machine's append](raise-behind-cut.md)
- [A size that was raised by 4 GiB misplaced writes, positions and locks](raised-sizes.md)
- [Bytes that were read ahead outlived their lease](read-ahead-outlives-its-lease.md)
- [A truncation deadlocked with a read into a mapping](read-into-mapping-beside-ftruncate-hangs.md)
- [Bytes that `read` put into a shared mapping were lost](read-into-mapping.md)
- [A reader lost its sessions for asking about a lease](reader-is-thrown-out-for-asking.md)
- [Readers starved the truncation of a large sparse file](readers-starve-truncation.md)
- [Reading /proc could deadlock the mount](reading-proc-deadlocks.md)
- [A mount without privilege stopped following a file that had been renamed](refresher-lost-the-path.md)
- [An append through `fdopen` got `EINTR`, and `stdio` dropped its buffer](refused-append.md)
- [The rest of a long write was refused, and landed all the same](refused-rest-of-a-write-lands.md)
- [A refused seal undoes the preparations of one that is under way](refused-seal-undoes-a-running-one.md)
- [A refused start failed the program's writer](refused-start-kills-the-writer.md)
- [A refused writer kept others from starting a program](refused-writer-blocks-starts.md)
- [An asynchronous read into a mapping hung its whole mount](reply-waits-for-a-page.md)
- [A job saved to the local disk while its mount restarted](restarted-service-bares-a-busy-folder.md)
- [A rename was refused for a target that came after its source had gone](returning-target.md)
- [After a gap, an append through io_uring landed inside the file](ring-append-lands-inside.md)
- [Writes through a ring at the file's position overwrote each other](ring-position.md)
- [A read through `io_uring` joined a file's old bytes to its newer tail](ring-read-in-two-parts.md)
- [A ring's read at offset -1 gave the same bytes twice](ring-read-repeats-bytes.md)
- [Two machines stored into one file while its set could only be read](rival-stores.md)
- [While the root's set was down, files on other sets kept an old end](root-outage-freezes-file-end.md)
- [Another machine can overwrite a running program](running-program.md)
- [Saving stores dropped pages that a read had pinned](saving-drops-pinned-pages.md)
- [A pause of the mount passed for a mount beneath a moved directory](search-counts-a-pause.md)
- [`mount -t sixfold` succeeded without mounting what it was asked for](second-mount-ignored.md)
- [A mount that gave up uncovered the folder on which another waited](second-waiting-mount-bares-the-folder.md)
- [A seek for data stalled a file after a truncation](seek-after-a-cut.md)
- [`sendfile` sent zeroes and sizes that a file never had](sendfile-copies-zeroes.md)
- [`sendfile` sent old bytes through a descriptor that stayed open](sendfile-sends-old-bytes.md)
- [The rest of a short append landed twice](short-append-lands-twice.md)
- [A signal gave `ftruncate` `EIO` on a cut-off hard mount](signal-leaves-a-truncation-in-doubt.md)
- [A paused or killed mount served old bytes and old ends](silent-mount-serves-old-bytes.md)
- [Making the kernel show the true size](sizes.md)
- [A kernel lacked its own extension after another machine's write](sleeping-extender.md)
- [SQLite's WAL mode lost commits across machines](sqlite-wal-across-machines.md)
- [A write-only open gave the kernel an old size](stale-size-at-open.md)
- [A `stat` beside a mapped store zeroed an append](stat-zeroes-an-append.md)
- [`statfs` succeeded with zeroes in an outage](statfs-in-an-outage.md)
- [A mount that was stopped dropped its last writes](stopped-mount-drops-writes.md)
- [A fault failed beside a truncation and an append](store-beside-a-cut.md)
- [The mount of a subfolder did not wait for its set](subfolder-mount-gives-up-at-boot.md)
- [`stat` left out stores that `read` showed](tar-archives-mapped-file-as-a-hole.md)
- [A brief shortage of threads hung large reads for good](thread-shortage.md)
- [A timer's signal kept `copy_file_range` from ever returning](timer-starves-a-copy.md)
- [A handled signal failed a slow write on a hard mount, with all servers up](timer-starves-a-hard-write.md)
- [An asynchronous write was taken for its thread's next one](torn-asynchronous-write.md)
- [A truncation's turn waited for a long write, and for another set's outage](turns-wait-too-long.md)
- [Two hangs under locks of which the mount had not heard](two-hangs-under-unseen-locks.md)
- [Two nodes of one file did not hear of each other's changes](two-nodes-of-one-file.md)
- [A store of the value that an old page showed was dropped](unchanged-store.md)
- [An unlock that could not flush dropped pinned pages](unlock-drops-pinned-pages.md)
- [A mount that could not see a call, or reach a node, guessed](unprivileged-mounts.md)
- [An outage of over a minute dropped stores](unsaved-stores-dropped.md)
- [Faults and stores waited out the wrong errors](which-errors-are-waited-out.md)
- [A working directory was taken for a removed one](working-directory-marked-dead.md)
- [A chmod beside a mapping could still zero another machine's append](write-back-taken-for-a-write.md)
- [Writing a mapped page back undid a write or a truncation](write-back-undoes-a-write.md)
- [`sendfile` sent zeroes, and calls stalled, beside a machine that stored and truncated](writes-passed-the-cuts.md)
- [A page that was served for a cut outlasted the last `close`, and went stale](zeroes-in-a-sent-log.md)
- [The kernel's zeroes passed for stores, and stores of zero for the kernel's](zeroes-taken-for-stores.md)
