# The quarantine erased last copies unasked

**Found by** a model that read the journal for admitted losses. Another staged it in the simulator.

**How it showed.** Four disks went back unnoticed, to before a file was made. A fifth put its copy in quarantine, and erased it when the time was over. Three right folders then lacked their fourth fragment. Files that a salvage had rejected went the same way.

**Cause.** Every copy expired after a day, or on a full disk.

**Fix.** No copy expires while its store has a dispute, as it then has about the file's directory. In a set that has ever gone back or been salvaged, only forgotten copies expire. The rest wait for `sixfold heal --give-up`, which `status` suggests.

**Cost.** Their room.

**Test.** `a_file_that_only_one_intact_store_has_outlasts_its_quarantine`, `an_operator_can_give_up_all_that_a_salvage_has_rejected` and `what_a_salvage_has_rejected_stays_until_an_operator_gives_it_up`.

**A wrong turn.** At first no copy on an intact store expired. But in 4 of 40 runs within the fault budget, a server that had been away was left with a deleted file for good, after its peers had been restored in turn.
