<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: file locks

## Behind a known issue or a limit

- [Which of the manual's limits on locks and waits are bugs](admitted-limits.md)
- [A dead mount's lock outlasted a split of the servers](dead-lock-outlasts-a-split-of-servers.md)

## The others

- [A change landed after a failed unlock had cost its lock](change-outlives-its-lock.md)
- [A second machine got into an SQLite database while `find` ran](database-name-forgotten.md)
- [With two servers down, SQLite could not read](databases-unreadable-with-two-down.md)
- [In a split set, a dead mount's files gave `ETXTBSY` for an hour](dead-mount-keeps-programs-busy.md)
- [A server that could send but not hear kept its locks for 3.6 s](deaf-server-keeps-its-locks.md)
- [An ended job's lock refused the next job](ended-jobs-locks-refuse-the-next.md)
- [Deadlocked `fcntl` locks waited for ever](file-lock-deadlock.md)
- [A lock call succeeded after its lock had been lost](flock-grants-a-lost-lock.md)
- [A full local disk refused locks on the volume](full-local-disk-refuses-locks.md)
- [Two gaps in the fence on SQLite's journals, and a false error](gaps-in-the-journal-fence.md)
- [Four gaps in the fixes for dead and unrecorded locks](gaps-in-the-latest-fixes.md)
- [A mount that was told to stop freed its file locks ahead of its writes](goodbye-frees-locks.md)
- [No handled signal ended a wait for a lock in an outage](hard-lock-wait-ignores-signals.md)
- [With one hung disk, a dead machine keeps its file lock too long](hung-disk-keeps-a-dead-lock.md)
- [Idle waiters for file locks stalled other calls](idle-lock-waiters.md)
- [A downgrade or an unlock gave `EINTR`, and landed](interrupted-downgrade-lands.md)
- [A mount killed a viewer along with a lock's holder](kill-on-lost-lock-kills-a-bystander.md)
- [A lock still counted after its last `close`](late-release.md)
- [A lock on a directory binds only one machine](local-locks.md)
- [A file lock left old pages and an old size](lock-leaves-old-pages.md)
- [A silence lost a lock on a replaced file, although nobody had asked for it](lock-lost-with-its-file.md)
- [A lock on one file did not guard a mapping of another](lock-on-another-file.md)
- [A call failed in a lock's queue that was moving](long-lock-queue.md)
- [A program that had lost its lock could still change other files](lost-lock-guards-nothing-else.md)
- [A lost lock missed those who had inherited it, and stopped those who had left it](lost-lock-heirs.md)
- [A program that only reads was never told of its lost lock (fixed for the locked file)](lost-lock-reads.md)
- [A lost lock stopped the wrong processes, and gave the wrong error](lost-lock-wrong-processes.md)
- [A dead machine's many locks took over 10 s to come free](many-locks-outlast-their-machine.md)
- [A new mount missed a program whose lock had died with the old one](new-mount-misses-a-lock-holder.md)
- [A file with 4,096 owners of locks could not be mapped](no-room-for-a-page-lease.md)
- [A reader's lock that had to yield stopped its whole mount](ousted-reader-stops-mount.md)
- [`F_OFD_GETLK` with `F_UNLCK` showed others' locks](own-locks-shown-wrongly.md)
- [An unlock waited behind its owner's hard wait for another range](partial-unlock-outlasts-ten-seconds.md)
- [A writer that had been paused took a lock over a reader's](paused-writers-claim.md)
- [A read-only mount's many locks jammed its reads](readers-locks-jam-their-mount.md)
- [A new connection put a mount's file locks in doubt](reconnect-doubts-file-locks.md)
- [A call was refused for a lock that nobody ever held](refused-for-a-lock-that-nobody-held.md)
- [A refused start gave another machine's writer `ETXTBSY`](refused-start-blocks-writers.md)
- [A program went on without its lock through a new mount (fixed for takers and their descendants)](remounted-lock.md)
- [Restarts let a writer past an unrecorded lock](restart-forgets-an-unrecorded-lock.md)
- [A restart in a blackout deleted open files](restart-in-a-blackout-deletes-open-files.md)
- [A dead machine's file locks outlasted a rolling restart](restarts-keep-locks.md)
- [A rolling reboot took a live mount's locks](rolling-reboot-takes-a-live-mounts-locks.md)
- [A slow search of `/proc` failed the call of a program that had let go](slow-search-refuses-a-call.md)
- [Unlocking one range in an outage gave the others away](slow-unlock-loses-other-ranges.md)
- [A paused machine's SQLite journal undid another machine's commits](stale-rollback-journal.md)
- [After one lost lock, stores under later locks were lost too](stores-under-a-new-lock.md)
- [An unlock succeeded although the writes that it guarded were lost](unlock-hides-lost-writes.md)
- [An exit or a downgrade freed a lock before its stores were saved](unlock-in-an-outage-hides-unsaved-stores.md)
- [A worker that the mount could not trace stored over the next holder](untraced-heir.md)
- [A worker's store was refused, and its `msync` returned 0](worker-not-told.md)
- [A program with threads wrote its stores back as it exited, although it had lost its lock](zombie-first-thread.md)
