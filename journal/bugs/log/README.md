<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: a file's log, its lock and its home

## Behind a known issue or a limit

- [Waits and errors that the journal admitted, and no test showed](admitted-waits-and-errors.md)
- [A lost home took most of a call's second](lost-home-leaves-no-slack.md)
- [Two faults of one server add up to over a second](server-fails-twice.md)
- [Calls took over a second while the servers were restarted in turn](slow-rolling-restart.md)

## The others

- [A change gave `EIO` because its inode was deleted meanwhile](answer-deleted-with-its-inode.md)
- [One slow, hung or full disk made creates and renames take 3 s](bad-disk-stalls-first-entry.md)
- [Per-op locking made a deleted inode look lost in a snapshot](entries-on-a-deleted-inode.md)
- [Writes waited 3 s for a disk that was known to take nothing](entry-for-a-disk-that-takes-none.md)
- [Recoveries that fail again and again](failed-recoveries.md)
- [An error that was none, and errors that went unreported](false-errors.md)
- [A full set deleted the answers that a paused mount still needed](full-set-drops-answers.md)
- [Retries that cannot succeed](hopeless-retries.md)
- [One hung disk made reads of a busy file hang for 100 s](hung-disk-stops-reads.md)
- [A write waited 3 to 6 s for a disk that had just hung](hung-fifth.md)
- [With five servers back, a file that was getting large writes stayed unreadable](large-entry-on-three-servers.md)
- [One large recovery entry makes the servers drop each other](large-recovery-entry.md)
- [A long pause of a mount failed the calls that were under way](long-pause.md)
- [A long write starves beside mappings](long-write-starves.md)
- [A change that was never made gave `EIO` once its inode had gone](never-made-and-deleted.md)
- [A broken connection turned a write's retry into `EIO`](one-question-about-a-receipt.md)
- [Six cases that failed in the simulator](open-cases-of-the-simulator.md)
- [A pause deleted an open file](pause-deletes-open-file.md)
- [A short cut failed calls if the servers were named by host](reconnection-waits-for-a-name.md)
- [A recovery held the lock for 3 s, waiting for a promise that had been dropped](recovery-awaits-dropped-promise.md)
- [A new client began a recovery before all its connections were up](recovery-while-connecting.md)
- [A home gave up its lock before a reader had answered both of its recalls](release-passes-a-delayed-answer.md)
- [A lost reader held a lock up for as long as the live readers' leases lasted](release-waits-for-answered-recalls.md)
- [After a server was replaced, a guest's failed write landed late](replaced-server-lets-failed-writes-land.md)
- [A restart and a short pause together deleted open files](restart-and-pause.md)
- [Watchers made a hot file ten times slower](watchers-slow-a-hot-file.md)
