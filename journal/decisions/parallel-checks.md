# The checks run side by side

Status: current.

## The problem

CI had grown from 11 minutes to 41, and finished work was lost for want of time to run it. Its parts ran in turn. The longest, 830 tests on real clocks,
ran ten at a time and mostly slept, so three quarters of 32 cores were idle.

## The first design

All builds and the lints start at once, each in its own folder, since Cargo locks one. When the tests are built, every pass starts:

| Pass | Width on 32 cores | Priority |
|---|---|---|
| Real clocks | 21 | Normal |
| Known issues, then the upgrade | 5 | Normal |
| Tests of single parts | 4 | Normal |
| Six long simulations | 6 | Normal |
| The builds that are left | | nice 10 |
| The other simulations | 32 | `SCHED_IDLE` |

`check-shipped` comes last, because its settings bind the whole machine. With fewer than 16 cores the passes run in turn, as wide as before.
So they do if the limit of 128 fanotify groups cannot be raised. Each mount takes one, and we counted up to 82 mounts at a time.

## What each change gained

The first run took 21 min 22 s from nothing. The second, which no longer waited for the builds, took 15 min 52 s, with the dependencies and the last release already built.
Other builds took about a third of the machine during both, and neither passed. So trust the processor times more than the lengths.

| Change | Before | After |
|---|---|---|
| 21 tests on real clocks at once, in place of 10 | 900 s, estimated | 522 s and 612 s |
| Known issues and the upgrade beside them | 230 s of their own | None |
| Three builds and the lints beside the tests | Over 500 s of their own, estimated | None |
| `cargo-deny` built without optimization | 379 s at nice 19, with fat LTO on one core | 43 s. Its check takes 1.6 s in place of 0.7 s |
| The release build is bind-mounted over the debug one | Three test programs compiled again: 40 s | None |
| `check-shipped` 21 wide | 400 s with its build, estimated | 94 s |

The first run's work, in processor seconds:

| Tests' build | Other builds and lints | Simulations | Real clocks | Shipped | The rest | All |
|---|---|---|---|---|---|---|
| 2,706 | 2,937 | 9,308 | 6,425 | 1,063 | 919 | 23,358 |

That is 12.2 minutes of 32 cores, so the processors are now the limit. A run leaves 7 GB in `target`. The whole machine's programs never had more than 24 GB of memory.

## What failed

- **Waiting for all builds, to give the real clocks a quiet disk.** They started after 530 s, because the lints were at nice 19 among 500 runnable threads. And the
  builds hardly disturb the disk: a probe's sync took over 80 ms three times in those minutes, and nine times beside the tests.
- **All simulations at the lowest priority.** A share goes to each thread, and some tests have 32. `forty_replacers_that_lock_for_each_operation_wait_under_a_second`
  has four, and took 1,080 s of its 1,100. Hence the pass of long ones. At nice 10 that still took 811 s.
- **A test that syncs without end, beside 21 clusters.** See [the tests that a busy machine failed](../bugs/checks/tests-on-a-busy-machine.md).
- **A quicker allocator for the simulator.** `malloc` has 5 to 17% of five slow tests' time. A larger thread cache and huge pages gained 4 to 6% in three tests, which is within the noise. mimalloc
  would clash with the allocator that counts bytes for the tests of limits.

## What is left

Those five profiles are otherwise flat, with no function above 8%. But late in `forty_replacers`, which computes for over 1,200 s, 82% goes to checkpoints. With the simulator's tiny options
a checkpoint may remove three rows, and it still rewrites every deleted inode that it carries over. That is quadratic. A real server's share is 100,000 rows, so we left the store alone.

## Real clocks get the cores to themselves after all

Five runs of the first design all failed. Beside tests that were truly red, these four failed on starved cores:

| Test | What the load did |
|---|---|
| `no_flipped_bit_gives_a_wrong_or_missing_row`, twice | Each of its thousands of threads waited for a core |
| `removals_that_race_with_other_removals_are_not_refused` | Probably a search of `/proc` ran out of time. That path no longer searches |
| `thousands_of_locks_are_free_once_their_files_are_closed` | The mount's log says that it did not run for 1.45 s, so the other machine stopped waiting for its unlocks |
| `no_mount_answers_from_a_read_lease_after_a_change_has_returned` | A `mkdir` got `EINTR` beside another machine's exchange of two directories. By reading, that is the open bug `old-path-is-interrupted`: a search of `/proc` that takes over 0.5 s. We did not confirm it, and the bug is not fixed |

The last came with no other work on the machine, in the minute when the builds, the simulations and the heaviest tests all ran, with 300 runnable threads. A low priority does not make such work harmless.
So the simulations, the builds and the tests of single parts now end before the first cluster starts. That leaves cores idle for some minutes, but no test's limit changed, and the mount's polling, which busy cores switch off, is tested again.

## A second look

A run of c8feeced had 24,200 processor seconds of work, which is 12.6 minutes of 32 cores. The builds and the simulations have 16,800 of them, and leave no core idle.
The tests on real clocks took 579 s and kept only 11.5 cores busy. Their lengths add up to 11,061 s.

| Change | Gain | |
|---|---|---|
| 28 tests on real clocks at once, in place of 21 | 130 s by that sum, but only 55 s in a run, with the next row's gain included | Taken back |
| The long tests that came last start first | Up to 50 s, in which one test ran almost alone | Kept |
| 16 code generation units for each crate, in place of 256 | None, in the build or in four simulations | Dropped |
| 4 units | The tests' build takes 3,061 processor seconds in place of 3,685, and the simulations about 5% less. But it ended 40 s later, with all three builds side by side | Dropped |

In that run other work had half the machine, and the tests' lengths grew to 14,316 s. One failed: `a_notice_waits_for_no_call_that_has_the_inodes_lock` saw five calls of 350 ms or more
in its pair of appends and links. It took 60 s, against 30 s before. Six more runs of the same program on a busy machine all passed, in 37 to 39 s. **We did not find the cause,** and the code of notices
had changed too. The wider pass was a change of the tests' load that we could not clear, so it went. On an idle machine it may still be worth two minutes.
The next run, 21 wide and on a busy machine too, took 550 s, and that test passed.

Four more profiles of simulations were as flat as the first. So 15 minutes would take fewer steps in the simulator, or a smaller build.

Priorities count only within one session, so another session's work on the machine slows the tests as an equal.
