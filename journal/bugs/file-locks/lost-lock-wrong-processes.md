# A lost lock stopped the wrong processes, and gave the wrong error

**Found by** a model's independent attempt to break [the rule that a lost lock stops its program](lost-lock-guards-nothing-else.md). Each case needs one pause of the mount.

| How it showed | Cause | Fix |
|---|---|---|
| If the locked file had no name, `unlink` of another file gave `ENOENT`, and `mkdir` hung for 100 s | The servers had collected the locked file. The lock's confirmation failed with `Gone`, and the caller took that for its own inode | `Gone` means that the lock is lost. Of other errors, only those about a set's reach are passed on as they are |
| A worker that had inherited a mapping wrote its stores over the next holder's | Only the file's opener counted as the author of stores | A lock also counts if its taker has the mapped file open to read and write |
| A daemon with no lock had its stores dropped, when another daemon lost the lock on its pid file | The opener had exited, and the mount fell back on the user's id | The mount looks for the processes that have the mapped file open now |
| A shell that had closed a lock's file, and left it to a job, was stopped. A write could also overtake the release that came before it | The opener counted for ever. A release was noted only once its task ran | The opener counts while it has the file open. A release is noted in the order of the kernel's requests |

**Cost.** While a lock is in doubt, changes read more of `/proc`. If both the lock's taker and a mapped file's opener have exited, each write-back of that file reads every process's descriptors.

**What was left.** The last two [have been](lost-lock-heirs.md) [mended](late-release.md) since.
- A mapping that was inherited without its descriptor is not seen (`lost-lock-helpers`). `/proc/PID/maps` would show it, but a read of that file can wait for an `munmap` that is waiting for the write-back.
- The lock's taker is stopped even if it has closed the file, and so is a process that gets its id (`lost-lock-bystanders`). A mapping can keep a `flock` with no descriptor, so to go by descriptors would let a true holder write on.
- The kernel holds releases back when many are under way. Of 50 programs that closed lost locks at once, up to 30 still got `EIO` for their next write. That is `lost-lock-bystanders` too.

**Tests.** In `posix/lost_locks.rs`: `a_lost_lock_on_a_removed_file_is_not_taken_for_news_of_another_file`, `a_lost_lock_stops_the_stores_into_a_mapping_that_its_holder_has_inherited` and `a_lost_lock_stops_neither_an_unrelated_daemon_nor_an_opener_that_has_closed_its_file`.

**A second model broke these fixes.** With 1,000 lost locks, every other program's change read the holder's descriptors once for each lock, and took 10 s. Each process's are now read once for a change.
The search of all processes for the heirs of a mapping made one `msync` take 49 s, and still dropped the stores of a daemon that had closed its descriptor. It is gone: an opener that has exited no longer counts.
The test of the unrelated daemon has that case now. The two stalls have only the model's scripts. A parent's stores are still dropped when a child with the same descriptor loses a lock, which is part of `lost-lock-bystanders`.
