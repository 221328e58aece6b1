# A salvage of the wrong side could not be taken back

**Found by** a model's independent attempt to break the code.

**How it showed.** An operator kept the wrong side, and ten files went into quarantine, whole, on four stores. The runbook says that a later salvage restores them, but that one said "nothing to salvage". The quarantine ends after a day.

**Cause.** The command ran only if some store had lost data, and after the first salvage none had.

**Fix.** It also runs if a store that `--keep` names has copies in quarantine that it would restore.
A salvage in between that [rejects no store](second-salvage.md) marks those copies as forgotten, after which no salvage restores them. The runbook says to make none.

**Cost.** None.

**Test.** `a_salvage_of_the_wrong_side_can_be_taken_back_with_no_change_of_folders`, in the cluster tests.

## Keeping both sides destroyed the quarantine

**Found by** another model, in the fix above.

**How it showed.** After the wrong salvage, one that named all six servers now ran. Some of ten files came back, and three to five were lost for good.

**Cause.** Two of the kept stores lacked those files, so the plan took them for deleted and forgot them. Meanwhile the set was serving, and ordinary repair copied whichever it met first.

**Fix.** In a sound set the command refuses a plan that rejects no store, or that writes off an inode which four stores have. It says where the quarantine is. That costs nothing.

**Test.** The same test tries two such plans first.

## Files that somebody had looked for stayed absent

**Found by** the same model.

**How it showed.** The operator tried to read the missing files, and then took the salvage back. They still gave `ESTALE`, on fresh mounts too, until the servers were restarted.

**Cause.** A home had each file's lock, and had it cached as absent. A copy leaves the quarantine with no log entry, so nothing told the home. Every other salvage follows a restart.

**Fix.** Once the set has healed, the command takes the lock of each inode that it has kept and that some store had lacked. If that fails, it says to restart the servers.
A command that is cut short cannot do that, and the next finds no quarantine to go by. That was [fixed later](interrupted-take-back.md).

**Cost.** One lock for each file that comes back.

**Test.** The same test looks for a file before and after.
