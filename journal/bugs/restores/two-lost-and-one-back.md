# A recovery beside two lost disks dropped an acknowledged write

**Found by** a model that read the journal for admitted losses. Another staged it in the simulator.

**How it showed.** In one power cut two disks were lost, and a third went back by a moment. The last write was left on two stores. A recovery dropped it, and a new mount read the older bytes, although the two lost folders could have brought it back.

**Cause.** [An earlier fix](../healing/two-lost-disks-wait-for-each-other.md) had a recovery suspect no third store while two had lost data.

**Fix.** That exception is gone. The four disks are the same whether the third never had the entry or has lost it, so it waits for the lost folders or a salvage. A salvage drops the entry.

**Cost.** After a power cut under load in which two disks are lost, 12 sets of 24 stayed read-only until they were salvaged. [Now only the file waits.](../healing/two-new-disks-wait.md) If the other four servers keep running, nothing changes.

**Test.** `a_write_is_not_dropped_unasked_because_two_disks_are_lost_and_a_third_goes_back`.
