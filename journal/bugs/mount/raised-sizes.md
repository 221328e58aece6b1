# A size that was raised by 4 GiB misplaced writes, positions and locks

**Found by** models that tested crowds, file locks and a record of calls under faults, on real processes.

**How it showed.** After or during a gap, or as a mount was killed:

| Bug | What happened | Test |
|---|---|---|
| With many open files, a blink misplaced writes | A seek to the end was answered before 64,000 sizes had come down | `a_kernel_that_is_cut_off_has_no_page_and_ends_no_read_early` |
| A seek on a killed mount | The keeper raised the size before an answered caller had woken | `a_killed_mount_gives_no_false_end_and_its_keeper_stays_until_the_unmount` |
| Many appenders got false positions | A gate counted as shut while it queued for one of 256 threads | `hundreds_of_appenders_keep_their_positions_through_a_long_gap` |
| An append in a long gap | Its position was 4 GiB too far, or it got `SIGXFSZ`, `EINTR` or `EIO` | The same, and `an_append_near_the_end_of_a_long_outage_is_not_refused` |
| An unlock beyond 4 GiB was refused | It might have been counted from the raised end | `a_range_beyond_4_gib_can_be_unlocked_in_a_gap` |
| Many open files kept old ends, or held others up for seconds | Each needed its own raise | `tests::many_files` |

**Cause.** A mount that was out of touch gave its kernel a size that the file had never had, so that reads would ask.

**Fix.** That raise is deleted. [The fence](../../decisions/fence.md) keeps the reads waiting instead, and that page has the costs.

**Changed tests.** Several tests demanded the raised size itself, or waited for it. They now demand that no read ends early, or wait until every vouch is over.
Two of them also lost their leave to repeat a refused call. The test that an ordinary user can mount became one that such a mount is refused.
The random histories no longer excuse `EINTR` for an append after a pause. A model that checked these changes found that the simulated tests no longer
cover loads beyond an old end, which is now the known issue `short-cut-kills-a-mapper`.
