# Old data folders wiped their drives

**Found by** a review of the design. The manual admitted the case of six.

**How it showed.** In the simulator, six old folders on the live drives, or four while two servers were down, deleted every newer segment. With the right folders back, all large files since were gone.

**The cause.** A store counted as intact after one pass with three peers, which were as old as itself. Whatever had no row then looked like the leftovers of a crash.

**The fix.** Each drive notes its store's generation, and a store that lacks a noted one has lost data. So such a set stops, until the right folders are back or an operator salvages it. A generation now also counts moves to the drives. Leftovers go only under a [warrant](../../decisions/warrants.md).

**The test.** `any_mix_of_wrong_folders_frees_nothing_that_the_right_ones_need`, `old_folders_stop_on_their_later_drives_until_an_operator_salvages_them` and `folders_that_lack_only_the_moves_to_their_drives_are_known_to_be_old`.

**The cost.** Two syncs on each drive every 10 s while the store changes, on no write's path. That is reasoned, and not measured. A restore whose drives were copied later than its folders needs a salvage.
