# Errands: what is left

[Errands](../decisions/errands.md), [relays](../decisions/relays.md) and [lines](../decisions/lines.md) have the design and its figures.

## Checks

- Errands have had a few hundred seeds of `--runs crowds`. The aim is 50,000.
- Rules 16 to 18 have flaws in the model, and no planted bug in `sixfold-fs`. The model has no file locks, and no pruning of replies.
- Power cuts under renames have been run only in the simulator.
- `a_false_cached_reply_crashes_no_mount` still plants the retired answer of a place. The simulator's `ruined_inodes::planted` plants a `Made`.

## Not begun

- A source's intents as items. Its entries grow with the attempts under way, and that is why a directory has room for only 256.
- A home's vote carries a debt for each of its lanes that is in use. It needs only those of its own transaction.
- `farm-jam`. Two of its four cases have only a hot log, and no names.
- `one-sets-outage-stops-all-renames`. The kernel holds one lock for all of a mount's moves between directories until the mount answers, and we saw no way round that.
