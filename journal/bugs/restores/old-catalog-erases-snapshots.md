# Wrong folders on set 0 erased a sound set's snapshots

**Found by** a review of the design, and shown by an independent check on real processes.

**How it showed.** Set 0 ran on old folders for 30 s, and got its right ones back. A snapshot was listed again, but its files on the untouched set 1 gave `ESTALE`.

**The cause.** The catalog had gone back with set 0. Set 1 took the eras that it lacked for failed cuts, and had them abandoned. The next snapshot would have done the same, since publishing one decides all eras before it.

**The fix.** Each change that decides an era first takes in the snapshots that any set knows of. They stay, as stranded, until `snapshot delete --stranded`. Abandoning and thinning need a [warrant](../../decisions/warrants.md), and there is none meanwhile.

**The test.** `an_old_catalog_deletes_no_snapshot_on_a_sound_set`.

**The cost.** After a restore of set 0, snapshots pile up until that command. A failed cut's versions stay while any set is silent.
