# A dispute ends unasked if its holder gets an empty disk

Fixed by [two counters in the superblock](../../decisions/stopping-in-doubt.md#a-dispute).

**Found by** a model's test of the operator's tools. Another staged it in the simulator.

**How it shows.** If five folders have gone back unnoticed, and the server that disputes a file then loses its disk, the older version is served without any operator having chosen it.

**Cause.** The peers forget a dispute once its holder has compared all its inodes and no longer lists it.

**The attempt.** [An unfinished patch](../../unfinished/disputes-and-damaged-stores.patch) has the peers adopt the disputes that a holder has lost with its data. Its libraries compile, but no test has been run on it.

**Test.** `a_dispute_outlasts_every_disk_until_an_operator_ends_it`, which is expected to fail.
