# Independent checks of 0.2.0, and of the first fixes after it

Each check was made by a model that had written none of the code, on real processes and Linux 7.3. Every find repeated, and passed with its trigger left out.
Each has an entry in [bugs/](../bugs) or among [the known issues](../../docs/known-issues.md).

| Commit | Part | Finds | Of those, caused by a fix |
|---|---|---|---|
| e036ebb7 | A record of 405,859 calls under 145 faults | 10 | |
| e036ebb7 | The operator's tools | 12 | |
| e036ebb7 | The log, transactions and healing | 6 | |
| 076f0124 | Fixes to file locks, walks, the mount point and clocks | 5 | 2 |
| 8e8ed01c | Fixes to stores and deadlocks | 9 | 7 |
| 58e3671b | Fixes to writes in pieces | 6 | 3 |
| 58e3671b | Fixes to access, and level 3 | 8 | 5 |
| f1e67288 | The fence | 10 | 9 |
| 68486943 | Fixes to disputes, restores and garbage collection | 5 | 3 |
| e383574f | The second fixes to stores, locks and moves | 7 | 4 |

**Random loads found almost nothing.** Nearly every find came from reading the code behind a promise, and then staging one case.

**About two in three finds in the fixes were new bugs.** Most are false errors or waits where a wrong answer was. Three were worse: a `stat` that recalled
pages lost direct reads, short answers to long writes harmed plain programs, and a mend passed over disputed directories. The repairs that followed the
last four checks have had no check of their own.

The checks also read each test that a fix had changed. They found weaker replacements in `guarded_changes.rs`, `guarded_mappings.rs`, `rebuilds.rs`,
`true_ends.rs`, the test of ring positions and the random histories. A right test that a fix breaks should become an expected failure, and not be rewritten.
The tests in `rebuilds.rs` are still weaker, and d4a709bb raised the limit of the test of `sendfile` from a lost stripe from 130 s to 180 s.

A volume of the real 0.2.0 was upgraded to 58e3671b by the guide, under load and with one server put back: 4,469 rounds had no error, and `fsck` was clean.

## What the fixes cost

`scripts/time-all` and `scripts/time-locks`, on 32 otherwise idle cores, with the two builds in turn. Each figure is the worst of three runs.

| | e036ebb7 | 86f20a71 |
|---|---|---|
| A lone write, p50 | 1.06 ms | 1.52 ms |
| The same with a new `open` | 1.58 ms | 2.21 ms |
| `stat` of a path | 664 µs | 684 µs |
| A manifest with 29 writers | 8,139/s | 7,140/s |
| A log with 29 writers | 5,300/s | 4,955/s |
| Turns under `lockf` | 222/s | 191/s |
| Reading frames | 1,554 MB/s | 1,320 MB/s |

The lone write was slower in all three pairs. At 58e3671b, before the fence, it took 1.09 to 1.45 ms against 1.14 to 1.35. The cause is not traced.

## Leads that nobody has followed

- A load beyond the end gave 0 and not `SIGBUS`, 3 ms after another mount's truncation. Another got `SIGBUS` after an extending `truncate` had returned.
- `linkat` of an open file gave `ESTALE` under load, in two checks.
- `a_notice_waits_for_no_call_that_has_the_inodes_lock` failed once at a load of 100.
- When another program fills the disks, a lookup takes 24 to 35 s.
- A forwarded change takes its home's wall clock, so one writer's mtime could go back.
- A `hard` mount's move into a set that can only be read may block others' `rm` on the sound set.
- Folders that `backup open --in-place` has mended were once not noticed as restored.
- A salvage with no right folder takes a file that a disputed change created for deleted.
- `status` advises `--give-up` to free room, which also ends open disputes.
- Killing a dead mount's fd keeper may remove the fence, and a throttled mount may keep putting its sweep off.
- Nothing since e036ebb7 has run on Linux 6.18, under a real systemd, or through `sudo`.
