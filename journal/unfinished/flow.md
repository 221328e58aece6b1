# Moving load, flow control and housekeeping

## What is built

[Hand-overs](../decisions/hand-overs.md), which have been measured on one machine, and pongs that carry their store's progress in place of a message ahead of each.

## What has not been checked

| Test | State |
|---|---|
| `hand_overs::a_home_takes_its_groups_back_once_it_has_kept_up_for_a_while` | Passes. It was rewritten with a popular home in place of a slow one, and demands all calls back where it demanded 90%. No test has a slow server take its groups back |
| `reverts::a_writer_that_has_had_no_answer_hides_no_revert_from_a_reader` | Passes, but has never been run without the retiring of lanes that it guards |

One shift of timing also failed a fixed seed in which a disk was emptied, and could not heal one file while a second server was down. `check::owed` ends the first fault 4 s after its restart,
and not when it has healed, so it demanded an answer in 1 s. The checker was left as it is.

A trace showed a new mount forwarding to the wrong server, which took the home's lock and ended its leases. The home's first pong had come, but not yet its welcome, so `is_expected` was false. That has no test and no fix.

## Next steps

1. Run `scripts/time-faults` on a saturated set, and fail a server under 600 mounts on separate machines. See whether healthy homes hand over for nothing there: `groups_handed_over` counts that.
   Apply [the rule for busy sets](unexplained-delay.patch), run `crowd::` and `limping::` with it, and time `--fault far`.
2. See whether a laggard that gets its work back loses it again before it can hand any over. The two mechanisms know little of each other.
3. Make `Progress` smaller. A busy home sends about 200 bytes of it ahead of nearly every answer, and the six receipts are mostly the same.
4. Let housekeeping ride. None of that is built, and the messages at the peak have not been counted by kind.
5. Then return to one flow control (`../experiments/one-flow-control.md` in the patch) and to equal shares (`../bugs/overload/unequal-shares.md` in the patch), whose hardest case is mostly pings.

## What is known about housekeeping

A read lease lasts under 0.6 s, so that neither a dead home nor a dead reader holds a write up for a second. Pings are 0.67 s apart. So a renewal that only rides on pings lets every lease lapse, and
a lookup after a pause still takes a round trip. Longer leases need a way for a new home to recall the old one's, and would still let a dead reader cost their whole length.
What can be had without that is to send a renewal early whenever a packet goes to that home anyway. It must stay in order with recalls, so it cannot ride in an answer that waits for follow-ups.
