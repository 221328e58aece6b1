# Breaking the mount's five rules

A model that wrote none of the mount listed its promises, read its code for weak points, and tried to break each rule on
real processes. No acknowledged `write` or `msync` was lost. **But SQLite lost commits in WAL mode, and one file hung.**
It also found wrong answers and stalls. The names in `code` below are the known issues that remained.

The runs used Linux 7.3, the `dev` profile, one or two sets on tmpfs, and three mounts. All shared four cores of a machine
with a load average of 50 to 160, so the times are rough. The scripts are not part of this repository.

## The promises

| Rule | Promise | Verdict |
|---|---|---|
| 1. Pages are leased | A mapped file is one memory. Saved stores stay, and lost ones are reported | Broke; fixed but for `last-wal-commit`, `hung-truncation`, `raise-behind-cut` and `early-syncfs` |
| 2. One notice for each entry | No call that starts after a change has returned misses it. A running program gets no new page. Nobody waits over 1 s | Broke; fixed but for `put-off-cut` |
| 3. Out of touch, the kernel asks | A mount that is cut off or dead shows nothing old, and the raised size misleads nobody | Broke; fixed but for `many-open-files`. Others found `cut-off-appender` |
| 4. A lost lock is a crash | Its holder changes and sees nothing, also after a remount. An outage takes no lock | Held, after two fixes |
| 5. Simple modes | Asynchronous calls give the right bytes. Containers work | Held |

## What was tried

| Check | What it does | Amount |
|---|---|---|
| Histories | Programs record each call's start, end and answer: overwritten counters, logs, mapped atomics, counters under locks, SQLite in both modes, overwritten programs, owners. Mounts are killed, stopped, paused and cut off, also one way. One, two or six servers are killed, and one or six paused | Over a million calls and 50 faults |
| A model file | One program changes a file through three mounts, a call at a time, and compares each answer with a copy. Up to 18 others only look | 31 runs, 99,000 steps |
| Staged faults | One fault at a chosen moment, such as with a dirty page or a held lock | Over 50 cases |
| Ordinary programs | git, cc, rsync, cp, SQLite, `tail -f`, fio with five engines, namespaces, overlayfs, reads and writes between mappings. Some as root, the others as a user | 33 cases |
| Random mixes | Two to four small programs share a file for 0.6 s. Any error, or a call over 0.4 s, counts | Over 400 mixes |
| Scale | 18,000 open files, 12,000 mappings, 24,000 directories, 3,000 locks, a mapping of 3 GiB | Once or twice each |

## What broke

| Symptom | Cause | Outcome |
|---|---|---|
| With no fault, 60 of 112 mixes stalled for 0.5 to 2.2 s. One machine that appended and one that overwrote were enough. At 1bebff9, 0 of 24 did | [Below](#the-stalls) | Fixed |
| After the servers had paused for 1.3 s, `RWF_APPEND` left the position 4 GiB too far, and the next write landed there. A lock from `SEEK_END` took the wrong bytes | The kernel counted from the raised size | Refused with `EINTR` and `ENOLCK` |
| A copy within one file then got `EINVAL` | The same, with no request | One of the kernel's limits |
| A running program got new pages in three ways, and one that was only touched was killed | The mount went by the mtime and its own silence | Fixed: it goes by the contents |
| With no fault, a load missed a write to a file with 3 GiB of cached pages | The sweep outlasted the server's wait | Fixed |
| A mount that was told to stop dropped unsaved stores | It did not sweep | Fixed |
| A successor let a thread with its own descriptors write under a lost lock, and stayed cut off for a mere waiter | It searched only processes, and listed requests too | Fixed |
| With 12,000 mappings, 25 to 40 of 40 reads on a mount that was cut off or killed were old. With 2,000, none | The mount has 50 ms to make its kernel ask, however many nodes that takes. The fd keeper has what is left of the vouch. A cluster test with 16,000 files that `sendfile` had paged in did not show it | `many-open-files` |
| An append's position counted from the size before a truncation, in 4 of 12 runs | A waiting page-in puts the cut off | `put-off-cut` |
| A load inside the file got `SIGBUS`, in 3 of 31 runs | Probably a raise that waits for a cut. Ten runs that would have shown the stacks did not fail | `raise-behind-cut` |
| After a pause of 12 s, a truncation, a write and a mapper on that mount hung until it was killed, 84 s later. Three more runs all hung, for 60 s | By our reading, the truncation holds a lost lease and waits for a locked page, whose page-in waits for a new lease. Any other page-in restarts the 60 s | `hung-truncation` |

## SQLite's lost commits

A history lost one row. Staged, it was all of them: one machine commits 20 rows and dies, and another with an idle connection counts 0.
The log was synced, but its index is a mapping that SQLite never syncs. The idle connection keeps the index from being
rebuilt, so the survivor trusts the old one and overwrites the log. Busy connections had hidden this, since each recall saves the stores.

An unlock now saves the locked file's stores first, and SQLite ends each commit with one. So each unlock also drops that file's pages,
if it is open with `O_RDWR`. That cost has not been measured. SQLite ignores that unlock's result, so by our reading the commit
that a fault interrupts can still be reported and lost. That may be what the history saw.

## The stalls

A notice waited for the inode's lock in the kernel, to pass a barrier or to force new permissions in. A local call had
that lock and was waiting for the leader, which was waiting for the notice. Only a time limit ended that.

A flag was meant to show such a call. But a barrier that ended late cleared it, and links, renames, removals, holes and
extended attributes never set it. Now each of these calls is counted for as long as it runs. That left 2 stalls in 56 mixes.
In those, a write that had raced with a truncation presumably read the size again after it had been noted as a writer,
which keeps the size from being lowered. It now reads first, and none of 94 mixes stalled.
Last, `setxattr` checks its permissions under the lock. The mount tells that `GETATTR` from others by `/proc`, so a hidden caller can still stall there.

The first guess was the page lease that a truncation takes. Mixes without any truncation showed that it was wrong.
The test is `a_notice_waits_for_no_call_that_has_the_inodes_lock`. Before the fix, 8 of its 11 pairs stalled.

## Not promised

While an append has yet to return, one call can show it, and a later `sendfile` or asynchronous read still miss it. That happened in 24 of 69,000 calls.

## Not tried

Mounts that a user runs, since this machine keeps `/dev/fuse` to root. Older kernels, full or failing disks, stopped clocks,
systemd's descriptor store, and callers outside the mount's PID namespace. An idle mount stayed in touch, so rule 3 was met only through faults.
