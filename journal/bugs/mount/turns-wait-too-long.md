# A truncation's turn waited for a long write, and for another set's outage

**Found by** a model that tried to break [the turns](../../decisions/holds.md) on real mounts.

**How it showed.** One machine wrote 300 MiB in one call, and another shortened the file. That and a third machine's small write took 4 s each.
And while 100 truncations waited for a set that was down, one on a sound set waited with them.

**Cause.** A write keeps the inode's lock through all its pieces, so the hold was behind it, and every other mount kept its own meanwhile.
A mount's 16 turns were shared by all sets.

**Fix.** A mount gives its hold up after 8 MiB of such pieces, and takes the size as it does below level 3. Each set has its own 16 turns.

The mixed load then stalled once for 9 s. A write from a mapping had one mount's lock, and its fault was not served while two other mounts' truncations waited for that hold.
We suspect a lease that was kept for a barrier behind one of those, and have not traced it. A hold or a truncation now stops waiting when a fault or a recall on its mount has lasted 0.3 s.

**Not built.** The next piece could stand in for the hold, and wait unanswered. But an asynchronous piece has no lock, and one that hides a tear has the lease.

**Cost.** An append that is queued behind that long write can count from the old size, which is `cut-without-a-hold`.

**Tests.** `a_truncation_does_not_wait_for_all_of_a_long_write_elsewhere` and `truncations_that_wait_for_one_set_hold_up_none_on_another`.

**Since then,** the rule of 8 MiB [has gone](../../decisions/limits.md#what-fell), and the truncation waits again.
