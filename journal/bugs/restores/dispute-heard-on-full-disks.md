# Five full disks forget a dispute in a restart without its holder

Fixed by [two counters in the superblock](../../decisions/stopping-in-doubt.md#a-dispute).

**Found by** a model's test of the operator's tools. Another staged it in the simulator.

**How it shows.** If the other five disks have spent their reserve when a dispute begins, and those servers restart without its holder before they have room, they serve the older version.

**Cause.** A server keeps what it has heard only in memory until its store has room.

**The attempt.** [An unfinished patch](../../unfinished/disputes-and-damaged-stores.patch) lets those rows use the last of the reserve. That can only narrow the bug: a disk with no block free would need the superblock. Its libraries compile, but no test has been run on it.

**Test.** `a_dispute_that_was_heard_with_no_block_free_outlasts_a_restart_without_its_holder`, which is expected to fail.
