# Two new disks and a recovery waited for each other

A recovery allowed for a third lost disk, and so kept two from being rebuilt.

**Found by** the simulator, as half of the known issue [`two-lost-disks`](../restores/beyond-a-salvage.md).

**How it showed.** The power fails under load, and two disks of a set come back empty. In 12 of 24 runs the set stayed read-only until an operator salvaged it, although the four other stores had every acknowledged write.

**The cause.** A log entry that was never acknowledged is on two of the four intact stores. A recovery counts the servers that might have synced it: those two, the two that do not answer, and one more that has restarted and may have lost data unnoticed.
That makes five, so it waits for another answer. But the two new stores do not vote until they have caught up, and cannot catch up until the entry is settled.

**The fix.** While two servers say that they have lost data, a recovery suspects no third. It already counts that way when such servers do vote, as after a salvage. The entry was on four servers at most, so the right folders cannot bring an acknowledged write back either.
With one lost store, or none, nothing changes.

**The cost.** If a third disk has gone back by a moment in the same crash, and no peer has noticed, a write that all three had can now be dropped with no operator asked. A salvage would have dropped it too. A running mount that was acknowledged the write refuses the set.

**What is left.** In 12 of 400 runs, one of the four had not yet synced an entry that another had applied. Three fragments cannot be decoded, so that set still waits for its right folders or a salvage.

**The test.** `two_disks_that_are_lost_under_load_are_rebuilt_with_no_salvage` now also reads every acknowledged byte back. It lets a set wait only if the four stores show such a commit.

This fix was [taken back](../restores/two-lost-and-one-back.md), because of its cost.
