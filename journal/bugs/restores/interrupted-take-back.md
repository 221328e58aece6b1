# Files stay absent if the salvage that takes them back is interrupted

Files stay absent if the salvage that takes them back is interrupted (open).

This is the known issue `interrupted-take-back`.

**Found by** a model's independent attempt to break the code, in the fix for [files that somebody had looked for](salvage-not-taken-back.md).

**How it shows.** The operator takes back a salvage of the wrong side, and interrupts the command. The second run finds nothing to salvage. The files are on the disks again, but give `ESTALE` until the servers restart. No byte is lost.
If the command was interrupted in its first step, the servers also stay in that step until one restarts.

**Cause.** Homes have those files cached as absent, under locks that the command recalls at its end. Only that command has the list of files, which it made before the quarantine ended.

**Not fixed.** A server should end an inode's grants when its copy leaves the quarantine. That is a change to the lock table, and has not been tried. For now the second run and the runbook say to restart the servers.

**Test.** `files_show_again_after_a_salvage_is_taken_back_at_the_second_try`, which is expected to fail.
