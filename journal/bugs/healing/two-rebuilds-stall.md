# A new disk and an old one left a set read-only

**Found by** the simulator. It was a known issue.

**How it showed.** One disk was lost, another was old, and a third server had missed a write. Neither store was rebuilt until a salvage.

**The cause.** [The rule for two lost disks](../../decisions/two-lost-disks.md) asked for both to be empty, in the hope that a better folder would turn up for the old one.

**The fix.** One empty store and one that is old or damaged are enough. Going on erases none of the three fragments that are left, so a better folder still mends the files.

**The test.** `a_new_disk_and_an_old_one_are_rebuilt_although_a_third_has_missed_writes`.

**The cost.** An operator who has the better folder has 30 s before the set goes on without it, and names those files as beyond repair until it is back.
