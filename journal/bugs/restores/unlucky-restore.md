# A restore with right clocks was safe only by the odds

With right clocks a restore is certain to use no id again; and the proof that some odds must stay.
The fix below is superseded by [inode numbers without a clock](../../decisions/inode-numbers.md).

**Found by** reading our own fix for [inode numbers that were used twice](inode-numbers-used-twice.md). It is a regression from d582294e, whose count kept up with the wall clock.

**How it showed.** A server restarts after a backup, files are made, and the backup is restored. Both histories leap at random from the same count. If they land close together, new files get the numbers of lost ones.
An old name on another set then leads to a stranger's file. The odds were one in 270,000 for each million files.

**The cause.** The servers cannot tell whether their clocks have gone back with their disks, so the count never trusted a clock.

**The fix.** The mount that asks for numbers has a clock too, and it is not restored with the servers. If the two agree, the block comes from a count that leaps to the present time and never runs 2 s ahead of it.
If they disagree, it comes from [a second count](../../../docs/design/admission.md#inode-numbers), which leaps at random as before.

A mount also drew its numbers at random if the counter had not answered in 2 s, even if those had gone on an outage. So an ordinary restart could cause a draw. The wait now starts again after an outage.

| Clocks | A number is used again |
|---|---|
| All right | Never, unless mounts have had to draw numbers both before and after. Two drawn blocks are the same with odds of 2<sup>-34</sup> |
| The servers' disagree with the mount's | With odds of one in 140,000 for each million files, if the lost time had a restart and such files too |
| All have gone back together | If the new leap lands among the lost numbers. A million files cover the 30 s after each lost restart |

**Why the last row must stay** (`unlucky-restore`). With right clocks, no number of one second may be possible a few seconds later, whatever is drawn. An id has 48 bits of number, and a volume should last for 2<sup>31</sup> s.
So an average second has at most 2<sup>17</sup> numbers, which is 128 blocks. Two histories whose clocks all show the same second must both choose from those. Certainty with right clocks thus rules out long odds there, and right clocks are the common case.

**The cost.** A request for numbers carries a time, and the counter's state has two counts, in wire version 18 and format 9. The first 32 blocks after a restart are whole, and a crowd beyond that gets blocks of 16 until the clock has caught up.
The random leaps have half the room, and so half the odds. After 2072 all numbers go by chance.

**The tests.** `a_restore_with_right_clocks_gives_out_no_number_again_whatever_is_drawn`, `a_backup_that_is_restored_again_and_again_with_right_clocks_passes_all_lost_ids` and `a_create_that_waits_for_a_restart_gets_its_number_from_the_counter`.
The three tests of the random leaps keep their limits, and now ask with a wrong clock.
