# Files stayed absent if the salvage that took them back was interrupted

Files stay absent if the salvage that takes them back is interrupted.

**Found by** a model's independent attempt to break the code, in the fix for [files that somebody had looked for](salvage-not-taken-back.md).

**How it shows.** The operator takes back a salvage of the wrong side, and interrupts the command. The second run finds nothing to salvage. The files are on the disks again, but give `ESTALE` until the servers restart. No byte is lost.
If the command was interrupted in its first step, the servers also stay in that step until one restarts.

**Cause.** Homes have those files cached as absent, under locks that the command recalls at its end. Only that command has the list of files, which it made before the quarantine ended.

**Fix.** The servers [store the plan and take its steps themselves](../../decisions/admission.md#the-salvage). Each ends all its grants when the salvage begins, and again when it has finished.

**Test.** `files_show_again_after_a_salvage_is_taken_back_at_the_second_try`, and in the simulator `a_salvage_outlasts_its_command_and_power_cuts`.
