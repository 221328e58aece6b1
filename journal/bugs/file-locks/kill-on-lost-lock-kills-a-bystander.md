# A mount killed a viewer along with a lock's holder

**Found by** a model that ran loads of file locks on real mounts. e036ebb7 has it too.

**How it showed.** Under `--kill-on-lost-lock`, a holder with 2 GiB of memory was killed, and then so was a program that had only mapped the file.

**Cause.** The mount spares weaker suspects while it sees a surer one. `/proc` shows no files for a process that is freeing its memory, though it has yet to close them.

**Fix.** A killed holder counts until its pidfd says that it has exited.

**What stays.** After a mount has died, nothing shows which open file had the lock. So its successor killed every process that had that file open on the dead mount.
The list now has each lock's access mode, which spares a viewer of a file that was locked to be written. We saw `a_successor_kills_no_program_that_has_opened_a_locked_file_in_another_way` fail without that.
The rest is the known issue `successor-kills-a-stranger`. `kcmp` could group the descriptors by their open files, but not say which group had the lock once its taker has gone, and to spare a true heir would lose data.
Since then, [nobody is killed for a dead mount's lock](../../decisions/one-fate.md), and the mount stays cut off instead.

**Cost.** A weaker suspect that does hold the lock is killed only after the first has gone.

**Test.** `a_mount_that_may_kill_ends_just_the_holders_and_works_again`, which now has a large holder and a viewer.
