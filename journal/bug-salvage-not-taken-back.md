# A salvage of the wrong side could not be taken back

**Found by** an independent tester.

**How it showed.** An operator kept the wrong side, and ten files went into quarantine, whole, on four stores. The runbook says that a later salvage restores them, but that one said "nothing to salvage". The quarantine ends after a day.

**Cause.** The command ran only if some store had lost data, and after the first salvage none had.

**Fix.** It also runs if a store that `--keep` names has copies in quarantine that it would restore.
A salvage in between that [rejects no store](bug-second-salvage.md) marks those copies as forgotten, after which no salvage restores them. The runbook says to make none.

**Cost.** None.

**Test.** `a_salvage_of_the_wrong_side_can_be_taken_back_with_no_change_of_folders`, in the cluster tests.
