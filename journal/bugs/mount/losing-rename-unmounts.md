# A rename that lost its race detached the mounts beneath its target

**Symptom.** In `each_job_that_mv_claims_has_one_winner_and_the_losers_unmount_nothing`, the tmpfs below `done` vanished.

**Cause.** If a rename's source has gone and its target may have moved meanwhile, the target's lookup gets `ESTALE`, so
that the call starts again. We judged that by the target's ctime, which also changes whenever a directory gains a name.
And we took the kernel to spare the mounts, because it does after `EIO`. It seems not to after `ESTALE`.

**Fix.** The mount goes by the stamp of the target's entry, which only a rename changes.

**A target that has really been away** still got `ESTALE`, and no test showed the harm. The tests that we had let the kernel follow
the target away, so it no longer had the name. `a_lost_rename_detaches_no_mount_beneath_a_target_that_has_been_away` moves it
away and back while the mount is paused, and failed at once.

No answer to that lookup gives the true `ENOENT` and keeps the name: success means `EEXIST`, and after `ENOENT` or `ESTALE` the kernel drops it.
So the call now gets `EINTR`, as it did on older kernels, and its repeat finds the source gone.
