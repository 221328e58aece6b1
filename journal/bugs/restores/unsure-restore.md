# A restored set let an old name overwrite a moved file

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A frame was moved from set 0 to set 1. Set 0 was restored, and started while set 1 was down. The next job wrote to the old name, and so over the finished frame, in 3 runs of 3.

**Cause.** The set took the restore for a power cut, after which it refuses only removals and moves.

**Fix.** While it is admitted, a server notes its store's generation outside the data folder, every two seconds. A store that lacks that generation is suspect, and serves no mount until the other sets have answered.

**Options.** To refuse all writes while unsure would fail the open files of every running job after a plain power cut. To refuse only truncations would miss a write in place. The files' inode numbers show a restore by `cp`, but not by a snapshot.

**Cost.** A restored set stays out of use while another is down. Each busy server writes a small file every two seconds, with no sync.

**Test.** `a_restored_set_serves_nobody_while_the_other_is_down_although_one_that_has_lost_power_does`.

**Later.** A restore that lost only the last 2 s passed unnoticed, and so would one after a power cut that took the note. Each generation is now noted within 50 ms, and synced.
That costs a busy server up to four small syncs a second on the disk of its spare folder. With real servers killed 0.6 s after the move, the restored set had served in 3 runs of 3, and now in none. The test is `each_generation_is_noted_promptly`.

No note can close the gap for whole machines. Every byte in their reach is as it was at the backup, and a power cut at that moment would leave the same. To refuse both would stop every set that restarts while another is down.
To close the last half second, each write would have to wait for a sync on a second disk.

**What is left** is `forgotten-set`: the note goes back too if the whole machine does, and a new machine has none. Nor has a server that is started with `--id` and no `--spare-folder`.
