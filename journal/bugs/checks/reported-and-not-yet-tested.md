# Bugs that were reported, and have no test yet

Open. Models found them all. The scripts that showed some were not kept. [The attempt at the operator's](../../unfinished/disputes-and-damaged-stores.md) is unfinished.

| Issue | Found by |
|---|---|
| `full-disk-erases-a-damaged-store`, `large-salvage-is-not-undone`, `lone-sets-backup-is-not-mended` | The work on salvages and disputes, and its check |
| `link-holds-a-turn` | A reading of [the fix](../mount/hold-behind-another-set.md) that it is left from. It has not been reproduced |

## Leads

These come from reading too, and nobody has tried them.

- A signal may leave a hard mount's request for a page lease in doubt, as it did [a truncation](../mount/signal-leaves-a-truncation-in-doubt.md).
- A mount that was silent for 7 s with an unrecorded lock may be cut off for an exclusive lock on other bytes, or because the file was deleted.
- A lock's record notes only one file that its owner waits for, so a second thread's wait may hide a deadlock. A hidden caller's wait for an open file's lock may get a false `EDEADLK`.
- A full disk may keep a server from saving the disputes that it has heard of. `heal --give-up` may allow more overwrites than it should.
- For a set that was added and never started, `status` exits 1 and `heal` exits 0.
