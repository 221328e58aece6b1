# Moving load, flow control and housekeeping

## What is built

Hand-overs (`../decisions/hand-overs.md` in the patch), and pongs that carry their store's progress in place of a message ahead of each. In the simulator they passed `crowd`, `limping`, `reverts` and `round_trips`,
before they were merged with the errands and the other speed work. No test on real processes has aimed at them, and no gain has been measured there.

## What is red, or has not been run

| Test | State |
|---|---|
| `hand_overs::a_home_takes_its_groups_back_once_it_has_kept_up_for_a_while` | Failed after the merge: the slow home kept 543 of 732 calls a second. We think that the peers' verdict moved its work before it could hand any over. Rewritten with no slow server. **Not run,** and nobody else has checked the change |
| `limping::verdicts::a_server_that_limps_takes_the_place_of_one_that_has_recovered` | Seed 1 took 2.4 s. `note_moved_lag` has a fix, found by reading. **Not run.** Try 24 seeds |
| `limping::verdicts::a_home_gets_its_work_back_without_a_stall_in_a_set_that_has_become_busy` | A rename took 1.05 s after the merge. Not traced. That load has too few callers for a hand-over |
| `reverts::a_writer_that_has_had_no_answer_hides_no_revert_from_a_reader` | Passes, but has never been run without the retiring of lanes that it guards |

One shift of timing also failed a fixed seed in which a disk was emptied, and could not heal one file while a second server was down. `check::owed` ends the first fault 4 s after its restart,
and not when it has healed, so it demanded an answer in 1 s. The checker was left as it is.

## Next steps

1. Time `sixfold bench peak --without-fuse`, with and without `--slow-server`, on a quiet machine. See whether healthy homes hand over for nothing: `groups_handed_over` counts that.
2. See whether a laggard that gets its work back loses it again before it can hand any over. The two mechanisms know little of each other.
3. Make `Progress` smaller. A busy home sends about 200 bytes of it ahead of nearly every answer, and the six receipts are mostly the same.
4. Let housekeeping ride. None of that is built, and the messages at the peak have not been counted by kind.
5. Then return to one flow control (`../experiments/one-flow-control.md` in the patch) and to equal shares (`../bugs/overload/unequal-shares.md` in the patch), whose hardest case is mostly pings.

## What is known about housekeeping

A read lease lasts under 0.6 s, so that neither a dead home nor a dead reader holds a write up for a second. Pings are 0.67 s apart. So a renewal that only rides on pings lets every lease lapse, and
a lookup after a pause still takes a round trip. Longer leases need a way for a new home to recall the old one's, and would still let a dead reader cost their whole length.
What can be had without that is to send a renewal early whenever a packet goes to that home anyway. It must stay in order with recalls, so it cannot ride in an answer that waits for follow-ups.
