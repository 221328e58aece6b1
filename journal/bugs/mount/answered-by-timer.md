# A seek was answered, and a notice confirmed, because a wait had run out

**Found by** a model that tested crowds and overload on real processes.

**How it showed.** Two servers of one set were down, and a mount had 80 unlocks of mapped files waiting for them. Another machine truncated
a file of a sound set. `lseek` to its end then waited 10 s and gave the old size, so the next write left 4,000 zeroes that nobody wrote.
With 64,000 files open, a cut of 1.5 s made 16 of 16 such writes land 4 GiB too far.

**Cause.** Three things met.

- One pool of 64 threads made every refresh. A write-back keeps its thread until the servers commit, so none was left to lower a size.
- A notice was confirmed after 0.5 s, whatever the kernel had.
- The reply to a seek waited 10 s for the size, and then went out regardless.

**Fix.** Each kind of refresh, and each kind of notification, has its own pool.
These waits no longer end in an answer:

| Wait | Now |
|---|---|
| A seek to the end, for the exact size | Fails with `EIO` after 10 s, and also if the node cannot be reached |
| An `open`, a file lock, a `stat`, and the reply to a `SETATTR` or a `LINK`, for the size | Fail likewise after 10 s |
| A write, for a cut to end | Waits on |
| A notice, for the size | Waits on. The servers end the reference when their patience is over. Only a cut that may be waiting for this very notice, through a page-in, is not awaited |

A seek that waited on would be right too. But its caller cannot be killed and has the inode's lock, so any cycle that we have missed would hang the file.

A refresh of the permissions [kept its timer for longer](permissions-by-timer.md).

**Wrong turn.** At first write-backs and notifications had no limit on their threads. We expected short jobs to end as fast as threads can start.
But a busy machine then ran out of process ids, and a mount on it failed to start a notifier. Each pool has a limit again, so over 512 drops
of pages with stores that wait for one set can still hold up other drops.

**Cost.** Seven more idle threads for each mount.

**Tests.** `unlocks_that_wait_for_one_set_leave_no_old_end_on_another`, `a_seek_fails_if_the_kernel_does_not_take_the_size` and
`a_truncation_waits_for_a_kernel_that_is_slow_to_take_it`.
