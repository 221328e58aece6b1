# A salvage called sound files lost, and `heal` did not wait for them

**Found by** a model that tested the repair tools on real processes.

**How it showed.** Two disks were empty, and a third was old and slow. The logs named 146 of 200 sound files as lost, and `heal` succeeded. They had only four fragments, and the next lost disk destroyed 103.

**Cause.** An old store gives no fragment until it has repaired that inode. A repair does not wait for such a store, which may be waiting for it. The later repair of fragments used the same rule, although nobody waits for that one.

**Fix.** A stripe is called lost only once all five peers have answered at its version. Until then it counts as repairable, which `heal` waits for. `heal` also waits for one more try at each file that is already called lost, since a folder may have come back.

**Cost.** `heal` and `status` take one try longer for each lost file.

**Test.** `a_salvage_calls_no_file_lost_whose_fourth_fragments_are_on_an_old_and_slow_disk`. At first it slowed reads too, and passed without the fix: the new disks then waited for the old one's lists.
