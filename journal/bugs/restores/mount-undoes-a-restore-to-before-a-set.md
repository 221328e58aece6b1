# A running mount brought a set back that a restore had dropped

**Found by** a model that followed the guide on real processes, in 2 runs of 2.

**How it showed.** The whole volume was taken back to before `volume add-set`. The set that was left stayed unsure, and `rm` gave `EROFS`.

**Cause.** The guide had the mounts running until its last step, and one handed the newer description back.

**Fix.** The guide now has them unmounted first. The servers are right to listen. A mount's word is all that protects moved files if one set's [whole machines are restored](restore-from-before-a-set.md)
while the other is down, and to the servers the two cases are the same.

**Test.** None, since no code has changed.

**Later.** It is the known issue `mount-brings-a-set-back`, and `a_volume_goes_back_to_before_a_set_was_added_although_a_mount_runs_on` fails.
