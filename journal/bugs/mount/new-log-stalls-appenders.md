# Appends stalled for seconds whenever a shared log was new

**Found by** forty mounts that appended as `>>` does, while one renamed the log aside each second. There was no fault. In 25 s, 213 calls took over 0.5 s and the slowest 2.7 s.
The servers logged that sound mounts had not heeded a change.

**Cause.** A circle of three waits. The kernel never discards the reply to a `CREATE`, so no raise counts until its caller has woken. The mount noted that caller first, and then read the inode
for its new reference. That read waited for an append in flight, the append for its notice, and the notice for a caller that had not been answered. Only the notice's timeout ended it.

**Fix.** The mount notes the caller last, and puts the newest size that it knows into the reply. A notice that comes earlier only moves that size.

| Other cure | Why not |
|---|---|
| Skip the read | It ended the stalls in a probe, but the first notice could then be missed |
| Read before the node has a record | A notice that overtakes the read's answer would be confirmed, and forgotten |

The same load then had no call over 0.5 s in 14,036, and the slowest took 0.26 s, on four cores that were 84% busy.

**Test.** `a_create_that_finds_a_busy_log_holds_no_append_up`.
