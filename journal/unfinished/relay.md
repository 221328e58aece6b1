# Errands: the log's side and its checks

The decision (`../decisions/relays.md` in the patch) and the model (`../experiments/model-of-errands.md` in the patch) say what is built. This is what is open, the worst first.

## Before errands are released

1. **Run `farm::power_cuts`.** A reverted home (`../bugs/names/reverted-home-reuses-vote-slots.md` in the patch) gave wrong answers. The fix for a clock that stands still is tested.
   The one for a clock that is set right at once compiles, but `nor_does_one_whose_clocks_are_set_right_at_once` has never been run, with or without it.
2. **Trace seed 922,** which fails on f4321640: a create in the top directory gives `EIO` for its new inode, and was owed success. Nobody has replayed it.
   Its name is a draft's in the run about popular names, which may force a pruning. So one guess is that `find_outcome` found its vote slot cleared.
   Another is the new retry of a write that has left no receipt.
3. **Test that another set keeps a home out** until its audit (`Hello::does_upkeep`). The tests in `farm/audits.rs` move files by their mounts, and need a case with `note_crowd`.
4. **Run new seeds.** With errands, `--runs crowds` has passed only seeds 0 to 149, and before the merge of hand-overs. The aim is 50,000.
5. **Plant bugs** for the rules of errands, so that the simulator is shown to catch them. Only the model has such flaws.

## Figures that are missed or not measured

| Forty turns, 2 ms apart; the aim is 1.5 s | Simulated, before errands | With errands | Forty real mounts on a busy machine, before errands |
|---|---|---|---|
| One `flock` | 0.49 to 0.53 s | The same | 0.8 s |
| One lock file | 1.51 to 1.66 s | 1.51 to 1.68 s | 15 turns a second, so about 2.7 s |

[A patch](lock-file-turns.patch) has the test of lock files. Nothing has been timed on a quiet machine.

A turn under a lock file is about 15 round trips by our count, which has not been traced. These would be the first to try:

- The home locks a new inode only when the errand arrives, which costs a round trip before the birth.
- A create and an unlink are two syncs deep as errands, and one under the caller's locks.
- The kernel looks the name up, and its file, before the unlink. The waiters' failed creates keep the holder from a lease on either.

A rename between directories costs six requests between homes, where the aim is four. A `stat` after one's own errand costs a request, and used to be free.

## Not begun

- A lease on a file's permissions that outlasts its rename, so that the next rename's lookup is free.
- Power cuts on real machines. `farm::power_cuts` checks the tree only in the simulator.
- File locks and the pruning of replies in the model.
