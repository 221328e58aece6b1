# Errands: what is left

[Errands](../decisions/errands.md), [relays](../decisions/relays.md) and [lines](../decisions/lines.md) have the design and its figures.

## A patch

[This patch](names.patch) has only tests, planted bugs and comments.

| Part | State |
|---|---|
| Planted bugs for rules 16 and 18 | Their staged tests catch both |
| A budget for a publish under a popular name | Set from one count, and not run since |
| Four tests of `lines.rs` by itself | Never compiled |

## Checks

- The line has had 200 seeds of `--runs crowds` and 100 of `--runs names`, before its last changes. The aim is 50,000.
- No rate of a shared directory has been timed on a quiet machine, so 3,000 lock files and 6,000 renames a second are neither met nor missed.
- The deep collapse on 42 machines was not reproduced. Only a run there can show that it has gone.
- The tests of holds after an outage, and of a revert after an errand, pass. Neither has been run without its fix.
- `eager_holders_among_the_replacers_starve_nobody` allows 80 replaces to pass one, and gets up to 77. A first try that loses takes about two turns of the line, so a shift of timing may fail it.
- A close that leaves no trace (rule 17) is caught only by the model: a planted one passed the staged test. The model has no file locks, and no pruning of replies.
- Power cuts under renames have been run only in the simulator.
- `a_false_cached_reply_crashes_no_mount` still plants the retired answer of a place. The simulator's `ruined_inodes::planted` plants a `Made`.

## Not begun

- A new mount may forward to the wrong server, if its home's pong has come and that home's word that it votes has not. That costs the home its lock and its leases.
- Those who wait for a lock file poll its directory's home. At the peak that may be thousands of lookups a second, by our count.
- A source's intents as items. Its entries grow with the attempts under way, and that is why a directory has room for only 256.
- A home's vote carries a debt for each of its lanes that is in use. It needs only those of its own transaction.
- `farm-jam`. Two of its four cases have only a hot log, and no names.
- `one-sets-outage-stops-all-renames`. The kernel holds one lock for all of a mount's moves between directories until the mount answers, and we saw no way round that.
