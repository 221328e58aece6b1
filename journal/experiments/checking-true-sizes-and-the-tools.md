# Independent checks of true sizes, and of the operator's tools

This goes on from [the first checks](checking-the-first-bug-fixes.md). Each was made by a model that had written none of the code, on real processes and Linux 7.3.

| Commit | Part | Finds | Of those, caused by a fix |
|---|---|---|---|
| 48f08f17 | Records of about 560,000 calls under 240 faults | 6 | 0 |
| 48f08f17 | The mount under loads of file locks | 6 | 1 |
| 48f08f17 | Disputes, salvages, restores and upgrades | 14 | 6 |
| 3e9daa7e | Backups, the scrub, the units and the RPM | 4 | 2 |
| 3e9daa7e | Appenders, privileges and 32-bit calls | 4 | 2 |
| 7651a41f | Holds, and silent holders of pages | 6 | 5 |
| 7651a41f | Positions, unlocks and many locks | 8 | 4 |
| 7ad052c0 | Admission, disputes and `status` | 5 | 4 |

**Two fixes were undone.** Moving an appender's position by `ptrace` destroyed another machine's records with no fault. Guessing which stores an exiting program
had made hung strangers. Each was a trick on the kernel, and each fell within a quarter of an hour. Their patches are in [unfinished/](../unfinished).

**No test of the holds ran at level 2,** where every upgraded volume begins. Their worst new bug was there. They were [taken out again](../decisions/holds.md) for a stall.

**No check has seen** the repairs that followed these finds, nor 37a89ff8 and b7a5e1bb, which change rebuilds and mends. The same goes for the tests that those changed, and for
`a_home_keeps_its_lock_until_a_reader_has_answered_every_recall`.

**Many new tests were never run without their fixes,** though the finders' scripts failed there. They are those in `farm::disputes` and `faults::asides`, those of the superblock's sync,
the spare note and postponed mends, and nearly all for silent holders of pages. The two tests of two new disks in `rebuilds.rs` are still weaker than at e036ebb7.

## The promises

All 75 scenarios of the recorded check ran on 48f08f17, with seed 107257. They had cores of their own, but shared the machine with builds. None lost data or answered wrongly.
Four had calls over the promised second.

| Scenario | Slowest call |
|---|---|
| One server loses power | 1.08 s |
| A rolling restart | 1.28 s |
| After a set's restart | 1.12 s |
| After a set's power cut | 1.11 s |

## What the fixes cost

`scripts/time-all` and `scripts/time-locks`, on 32 otherwise idle cores, with the two builds in turn. Each figure is the worst of three runs, with the best in brackets.

| | 48f08f17 | 7651a41f |
|---|---|---|
| A lone write, p50 | 1.48 ms (1.29) | 1.42 ms (1.19) |
| A manifest with 29 writers | 6,788/s (8,070) | 6,311/s (8,499) |
| A log with 29 writers | 4,979/s (5,301) | 2,934/s (3,958) |
| Its p99 | 11.2 ms (10.5) | 18.4 ms (12.9) |
| Turns under `lockf` | 187/s (222) | 189/s (247) |
| Reading frames | 1,330 MB/s (1,434) | 1,301 MB/s (1,580) |

Only the log's change is beyond the noise. 7651a41f still had the holds, and traced appenders. The steps were not timed one by one.

## Leads that nobody has followed

- A `pwritev` of 400 buffers from a mapping once returned short, with no fault.
- `linkat` of an open file that has no links gives `ESTALE`. That may be the earlier lead. [Since then](../bugs/names/racing-names-refused.md) we have found another cause.
- `mlock` of a mapping once hung after its mount had ended.
- `F_OFD_GETLK` with `F_UNLCK` shows others' locks, where Linux shows one's own.
- A ring's lists of buffers are always read as 64-bit.
- Any call that keeps an inode's lock for long, such as a rename into a set that is down, may stall other machines behind a truncation.
- A salvage compares ctimes, which come from different clocks.
- `so_does_one_that_is_hidden_with_no_long_wait` repeats a hidden `ftruncate` at any size. The guarantees ask that only for the size that the file has just had.
- `scripts/check-upgrade` is skipped in a copy without git's history, also in CI.
