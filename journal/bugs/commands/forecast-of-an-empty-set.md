# A salvage that left a set empty forecast no loss

**Found by** a model's independent attempt to break [the fix for a backup over a store](../restores/backup-over-a-store.md), which had made it reachable.

**How it showed.** A backup was copied over all six data folders. Each server set its folder aside and started empty. `status` advised a salvage, whose forecast listed no loss, and the result was an empty volume.

**Cause.** The forecast counts the inodes that some store lists. It was silent about those that none does, and about folders that had been set aside.

**Fix.** A committed change is on five stores, so two complete ones know every file. With fewer, the forecast now says that there may be losses which it cannot count. It says so if the set would be empty.
It also names the servers that may have a folder `sixfold-damaged.N`, and says what to do after a copy over a store. No count is possible, since nothing that is running knows the files.

**Cost.** None.

**Test.** `a_forecast_says_so_if_the_set_would_be_empty_after_a_backup_was_copied_over_it`, in the cluster tests.
