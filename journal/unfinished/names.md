# Changes of names: what is left

[Errands](../decisions/errands.md), [lines](../decisions/lines.md), [short cuts](../decisions/short-cuts-for-names.md) and [the hops of a publish](../decisions/hops-of-a-publish.md) have the design, its figures, and tables of what was not built.

## Speed

- **A rename still takes two or three rounds** and about four entries, and a file that lives for seconds about seven entries. The likeliest next step is for inodes that share a set to decide together, which needs the model first.
- **A publish is 12 round trips,** and bounds the p99 of whatever shares its thread.
- Those who wait for a lock file poll its directory's home. With 20 mounts that was half of all lookups of the changes of names, and it all falls on one server. The turn as a whole has no budget.
- The answer to a deferred resolve comes in a packet of its own, though nobody waits for it. That is about 18 a second for each mount at the peak, by our count.
- A `stat` through a busy directory asks its home, and waits for its intents.
- A source's intents as items. Its entries grow with the attempts under way, and that is why a directory has room for only 256.
- A home's vote carries a debt for each of its lanes that is in use. It needs only those of its own transaction.

## Bugs

- `farm-jam` stands, also with names. In that case an append to an unrelated file took 2.3 s, and the jam outlasted its load by 46 s (a4ad545f).
- Whoever first meets a dead mount's intent after an outage [waits a whole second](../bugs/names/wait-begins-again.md).
- [Under power cuts](../experiments/power-cuts.md#under-errands) on a crowded machine, some moves took up to 1.4 s with one server down.
- `one-sets-outage-stops-all-renames`. The kernel holds one lock for all of a mount's moves between directories until the mount answers, and we saw no way round that.

## Checks

- The release's code has had 400 seeds each of `--runs crowds` and `--runs names`, where the aim was 50,000. Two of the crowds' failed, by the wait above.
- The model of names has no place whose source has yet to vote, no file locks, and no pruning of replies. That of spared leases has no read of the stable part. Staged tests and seeds cover those.
- A close that leaves no trace (rule 17) is caught only by the model: a planted one passed the staged test.
- The rule that spares a busy directory's page after one lookup has been counted on real mounts, but has no test.
- The tests of earmarks after an outage, and of a revert after an errand, have not been run without their fixes.
- `eager_holders_among_the_replacers_starve_nobody` allows 80 replaces to pass one, and has got up to 77. So a shift of timing may fail it.
- `a_false_cached_reply_crashes_no_mount` still plants the retired answer of a place. The simulator's `ruined_inodes::planted` plants a `Made`.
- [A repair beside a full disk](../bugs/healing/repair-waits-for-a-full-source.md) needs a staged test, and one with a forked copy.
