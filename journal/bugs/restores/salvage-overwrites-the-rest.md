# A salvage overwrote versions that no second one could bring back

**Found by** a model that read the journal for admitted losses. It was the known issue `salvage-overwrites`.

**How it showed.** In three ways, in the simulator.

1. A write had reached two servers when three others lost their disks. The salvage committed it, and the sound stripe beneath it was gone.
2. A disputed version had had no room to be set aside. It outranked the peers' later write, and overwrote it.
3. A rejected store kept no copy of its version below level 3, beyond 5,000 files, or without room.

**Cause.** Only rejected stores set versions aside, and they went on if they could not.

**Fix.** Before any store settles, each sets its version aside wherever the winner is doubtful: no store knows it to be committed, or two complete stores lack it. The forecast gives the `--keep` that brings it back.
A store that cannot keep a version waits until it can, or until `heal --give-up`. The copies are made at every level, since release 0.2.0 skips their new field and puts none of them back.

The first salvage must still give an error for the half-sent write. If the three lost disks had had it, it would have been acknowledged, and the other three would be the same byte for byte.
The known issue's test demanded the old bytes at once. It now demands that none are read in silence, and that the second salvage returns them.

**Cost.** A salvage lists all inodes once more. Each store copies the whole of every file that was being written, and keeps that until it is given up. A cramped set stays down until the operator acts.

**Tests.** We saw `a_salvage_keeps_a_stripe_over_which_a_write_was_half_sent` and `a_disputed_version_that_is_still_in_place_destroys_no_later_write` fail first.
`a_salvage_overwrites_no_version_that_it_cannot_keep_until_that_is_given_up` and `a_salvage_can_be_taken_back_before_the_third_level` were not run without the fix.
