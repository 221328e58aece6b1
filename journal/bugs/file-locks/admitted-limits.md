# Which of the manual's limits on locks and waits are bugs

**Found by** a model that read the manual for admitted failures, and one that tested file locks. We judged each: a limit is only what no implementation could do.

| Case | Verdict |
|---|---|
| Any signal ends the hard wait of a caller that `/proc` hides | Fixed. `stdio` drops its buffer at a false `EINTR`, which is worse than a wait. No signal ends that wait now, except one for a lock. `a_routine_signal_fails_no_call_of_a_program_that_proc_hides_from_a_hard_mount` shows it |
| `unkillable-hard-wait` | A known issue. The kernel waits for an inode's lock, and for a page's write-back, with no regard for signals and with no request. The mount could end such a wait only by failing the call in front, which is another program's, or by dropping stores |
| `file-lock-deadlock` | A known issue, not attempted. One file's leader could see a cycle within that file. The usual cycle spans two files, which may be in different sets, so it takes a search from waiter to holder across machines. A request also does not say whether its lock is an open file's, for which Linux reports no deadlock |
| `lock-lost-with-its-file` | A known issue. The silence lets the nameless file be deleted with its record, so the holder cannot learn whether a rival had the lock in between. To assume that none had could give two holders. To keep the file while a lock has merely lapsed would keep a dead machine's files for a week. The cure is a tombstone that keeps the records |
| Seventeen users together take all of a mount's locks | No bug. Any bounded table is filled by enough users, the bound is stated, and the refusal is `ENOLCK` at once |
| A write lands after `umount -f`, an abort or a kill of every holder has failed it | A limit. We tried to refute [the proof](../../decisions/keeping-the-device.md#proof) for an abort, where the mount lives on and could recall its request. But the kernel fails the call before the mount hears of anything, and a read elsewhere can come before the recall arrives |
| A silent machine's running program is overwritten | [A limit](../mount/cut-off-writer-overwrites-a-running-program.md). So is `ETXTBSY` for 7 s from a machine that was paused just after its program had ended |
