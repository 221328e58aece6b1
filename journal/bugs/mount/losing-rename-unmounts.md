# A rename that lost its race detached the mounts beneath its target

**Symptom.** In `each_job_that_mv_claims_has_one_winner_and_the_losers_unmount_nothing`, the tmpfs below `done` vanished.

**Cause.** If a rename's source has gone and its target may have moved meanwhile, the target's lookup gets `ESTALE`, so
that the call starts again. We judged that by the target's ctime, which also changes whenever a directory gains a name.
And we took the kernel to spare the mounts, because it does after `EIO`. It seems not to after `ESTALE`.

**Fix.** The mount goes by the stamp of the target's entry, which only a rename changes.

**Left.** A target that has really moved away and back still gets `ESTALE`. That is the known issue `returning-mount-point`.
