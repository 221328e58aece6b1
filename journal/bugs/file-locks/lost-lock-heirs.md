# A lost lock missed those who had inherited it, and stopped those who had left it

**Found by** models' independent tests (the first two cases), a reviewing model (the last), and by reading for this fix. These were parts of `lost-lock-helpers` and `lost-lock-bystanders`.

| How it showed | Cause | Fix |
|---|---|---|
| An orphan with the lock's descriptor wrote over the next holder's data | Descriptors counted only once the lock's taker had exited | A descriptor of the locked file counts, unless another `open` on this machine can account for it |
| A supervisor that had left its lock to a job got `EIO`, and its stores were dropped. So would a process that was given its id | The taker counted for ever | Each `close` sends a request that names its caller. If that is the taker, and it has no descriptor or mapping of the file left, it counts no longer |
| A daemon stored under a lost lock that it had inherited, and closed the file. The stores were committed | It counted by its descriptor, which was gone by then | Such a `close` commits [the closer's stores](../mount/close-commits-for-all.md) first, with the closer counted |
| A parent's stores were refused for its child's lock, and its `msync` and `close` returned 0 | The kernel reports a failed write-back once for each open file, and the child had shared that file | The mount also fails [each process's](worker-not-told.md) next `msync`, `fsync` or `close` |
| A process was stopped because it had the locked file open through another mount | Inode numbers from `/proc` were compared alone | The descriptor's mount must be this one |

**Simpler rules that we did not take.**
- *Stop every process of the user, or of the machine.* That needs no `/proc`. But one idle daemon with a lost lock on its pid file would then cost every other program its stores, for days.
- *Stop only changes to the locked file, as NFS does.* SQLite has [a fence of its own](stale-rollback-journal.md), but that [had gaps](gaps-in-the-journal-fence.md), and every program with a lock file would lose data again.
- *Keep refused stores, and commit them once the lock is let go.* The holder's own stores would then land under the next holder.

**Cost.** The `close` of a file with a `flock` or an open file description lock reads the taker's descriptors and mappings. It takes 0.5 ms where it took 0.1, and 1.5 ms with thousands of descriptors.
While a `flock` is lost, other programs' descriptors are read once a second.
An opener that the kernel has told of refused stores is told a second time.

**What is left, and why.**
- A write-back names no process, and a parent and its child can store into one page. So if the child has the lock and perhaps the mapping, either the parent's stores are refused or the child's overwrite the next holder's.
  No mount can tell the two apart. We refuse, and report it (`lost-lock-bystanders`).
- Nothing shows whom a server works for. An orphan that has opened the locked file again looks like a rival that waits for the lock (`lost-lock-helpers`).
- A mapping that was inherited without its descriptor is not seen (`lost-lock-helpers`). The list of mappings cannot settle that at a write-back: `munmap` takes a mapping off the list before it writes the pages back.
- Nor is one whose descriptor is closed after the stores: the kernel takes the descriptor away, and only then writes the pages back. Nor is one whose opener and the lock's taker have both exited (both `lost-lock-helpers`).
  We have not tried to note a program's files when its lock is found lost. That would still miss a mapping without a descriptor, and a `close` that comes before the mount has learnt of the loss.
- If the kernel writes a daemon's pages back by itself during the pause, and the daemon has begun its `close` by the end of it, the write-back comes first and finds no descriptor. We have not seen that.

**Tests.** In `posix/lost_locks.rs`, from `a_lost_lock_stops_an_orphan_that_works_for_its_holder` on. The six that are marked `lost-lock-helpers` or `lost-lock-bystanders` are expected to fail.
