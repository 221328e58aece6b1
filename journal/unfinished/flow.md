# Moving load, flow control and housekeeping

## What is built

[Hand-overs](../decisions/hand-overs.md), which have been measured on one machine, and pongs that carry their store's progress in place of a message ahead of each.

## What has not been checked

| Test | State |
|---|---|
| `reverts::a_writer_that_has_had_no_answer_hides_no_revert_from_a_reader` | Passes, but has never been run without the retiring of lanes that it guards |

One shift of timing also failed a fixed seed in which a disk was emptied, and could not heal one file while a second server was down. `check::owed` ends the first fault 4 s after its restart,
and not when it has healed, so it demanded an answer in 1 s. The checker was left as it is.

A new mount [waits for its home's welcome](../bugs/overload/long-turns-and-late-welcomes.md) for only 100 ms, or three round trips. If that server's audit takes longer, the call still moves the lock.

## The waits that are listed

| Known issue | Where it stands |
|---|---|
| `lost-home-leaves-no-slack`, `server-fails-twice` | [A home's lease of 0.4 s](../bugs/log/lost-home-leaves-no-slack.md#the-short-lease-by-itself) passes both tests, and costs many opens a round trip. Let each answer of a home bring a renewal first |
| `limping-in-a-busy-set`, `far-fifth` | [The best rule so far](../bugs/overload/limping-in-a-busy-set.md#a-third-try-the-server-probes-itself) shortens the first wait, and brings neither under 1 s. Its last form has still not run on the overloads |
| `silent-holders-add-up` | It needs [several notices at once, and a wider window](../bugs/mount/racing-appenders.md). Not built |
| `early-erofs` | [The cure for one wait is the other's cause](../bugs/room/each-refusal-waits.md). Not built |
| `slow-link-holder` | A mount learns that its link is slow only from a write that has held the lock. A mount that remembered that would hold others up only once. Not built |

## Next steps

1. Run `scripts/time-faults` on a saturated set. Find out whether the [two dozen hand-overs of each run](../bugs/checks/appends-miss-their-round.md) on separate machines all come from starved servers.
   Apply [the rule for busy sets](unexplained-delay.patch), run `crowd::` and `limping::` with it, and time `--fault far`.
2. See whether a laggard that gets its work back loses it again before it can hand any over. The two mechanisms know little of each other.
3. Make `Progress` smaller. A busy home sends about 200 bytes of it ahead of nearly every answer, and the six receipts are mostly the same.
4. References to directories now ride with the pings. Renewals and pings do not ride, and [the count](../experiments/a-mounts-packets.md) shows that they would gain little.
5. Then return to one flow control (`../experiments/one-flow-control.md` in the patch) and to equal shares (`../bugs/overload/unequal-shares.md` in the patch), whose hardest case is mostly pings.

## What is known about housekeeping

A read lease lasts under 0.6 s, so that neither a dead home nor a dead reader holds a write up for a second. Pings are 0.67 s apart. So a renewal that only rides on pings lets every lease lapse, and
a lookup after a pause still takes a round trip. Longer leases need a way for a new home to recall the old one's, and would still let a dead reader cost their whole length.
What can be had without that is to send a renewal early whenever a packet goes to that home anyway. It must stay in order with recalls, so it cannot ride in an answer that waits for follow-ups.
