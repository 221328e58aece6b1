# Unfinished work

## The four numbered patches

Apply them in order with `xzcat FILE | git apply`, and then run `scripts/generate-docs`. They are compressed because `scripts/check-links` takes the pages that a patch adds for missing ones.
Each brings its own entries for the journal, and [entries/](entries) has copies to read meanwhile. The first three together are f4321640, with a few later fixes that **have not been compiled or run.** [At full size](../experiments/first-gains-at-full-size.md) that build served 59% of the peak, against 52%.

| Patch | What it has | Why it has not landed |
|---|---|---|
| [1](1-glances.patch.xz) | [A cheaper mount](mount.md): glances, idle threads, less polling | `a_lost_exchange_leaves_its_source_in_place` failed once in 12 on full cores with it, and once in the whole check of f4321640. It passed 40 of 40 elsewhere. Without the patch it passed 24 of 24 under load, which is too few to clear the landed code. A glance is also a new reading of `/proc` |
| [2](2-stalls.patch.xz) | Cures for three stalls of shared files | The cure for a limping mount lets an append's position be wrong where it used to wait, which is the worse outcome. The test of rival truncations failed twice on full cores. The cure for a new log can land alone |
| [3](3-peak.patch.xz) | [Errands](names.md) and [relays](relay.md), [hot reads and opens](homes.md), [hand-overs](flow.md), [drives and brief files](drives.md) | The failures below. Errands show no gain, and may do harm |
| [4](4-snapshots.patch.xz) | [Snapshots](snapshots.md) | The whole check has never run on it, and one seed may hide a wrong answer |

### What failed in the whole check of f4321640

| Test | State |
|---|---|
| `two_disks_that_are_lost_under_load_are_rebuilt_with_no_salvage`, case 0 | Not traced. **It could be a loss, so begin here** |
| Seed 922 of the fixed batch | A create gave `EIO`. Not traced |
| Seed 968 | The known issue `undecided-file-needs-a-salvage`, which the checker does not excuse |
| Two tests of `limping::verdicts` | A rename took 1.05 s, and a `mkdir` 2.44 s. One has a fix that was not run |
| `a_home_takes_its_groups_back_once_it_has_kept_up_for_a_while` | Rewritten, and neither run nor checked |
| `no_module_uses_itself_through_others` | A file was moved, and not compiled |
| `a_lost_exchange_leaves_its_source_in_place` | See the first patch |

The other 912 tests on real clocks passed. Two tests of the load that errands bear, and one of lock files, fail and were kept out of that check.

### What makes landing hard

**The fixed batch of 1,000 seeds fails on about two seeds after any change of timing.** Three builds failed on 94 and 142, on 826 and 946, and on 922 and 968. Those that were traced are old, rare bugs, or outages that the checker counts as over too soon.
Other simulated tests do the same: four small fixes turned three red, of which two were real old bugs. So each change of protocol is a draw, and a landing of six at once cannot be traced in the time of one check.

Of 500 new seeds on the landed code, 900294 failed: a set that had not gone back was mended. It is not traced.

Before any more changes of protocol, run some thousands of new seeds on the landed code, and fix each kind of failure. Then land one part at a time, beginning with those that move no simulated time: the store's steps, and the mount's.

## Older patches

[Disputes and damaged stores](disputes-and-damaged-stores.md) has its own page. The entries that tried the others link to them.
