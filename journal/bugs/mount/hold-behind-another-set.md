# A hold waited for another set's outage

**Found by** a model that tried to break [the holds](../../decisions/holds.md) on real mounts. They had brought it.

**How it showed.** One machine copied into a log from a set that was paused, or linked the log there. Another machine's truncation, and a third's appends, then took over 5 s.

**Cause.** The copy had the log's lock in its kernel, so that machine's hold was behind it. The others kept theirs meanwhile.

**Fix.** A mount gives up a hold that has not arrived after 0.3 s beside a copy, link, unlink or rename, as it does beside a fault.

**Cost.** Each such truncation still holds appends up for 0.3 s, and is then a `cut-without-a-hold`.

**Test.** `a_copy_from_a_set_that_is_down_holds_up_no_truncation_of_its_target`, which waited 8.3 s without the fix.

## The truncation itself waited in its turn

**Cause.** Beside an undecided link, a truncation waits for the other set. It kept its turn meanwhile, and every other machine its hold. That was `turn-waits-for-another-set`.

**Fix.** A turn begins only once the file's own names are decided. A limit on the turn would not do, since its truncation would take one after another and might never fail.

**Cost.** The truncation waits as long as before, but with no turn.

**Test.** `a_truncation_that_waits_for_a_link_into_another_set_holds_up_no_append`, in which an append waited 6 s without the fix.

**What is left.** By reading, a link that begins between the turn's entry and the truncation's has the old effect. No test stages that.
