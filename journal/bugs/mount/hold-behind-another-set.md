# A hold waited for another set's outage

**Found by** a model that tried to break [the holds](../../decisions/holds.md) on real mounts. They had brought it.

**How it showed.** One machine copied into a log from a set that was paused, or linked the log there. Another machine's truncation, and a third's appends, then took over 5 s.

**Cause.** The copy had the log's lock in its kernel, so that machine's hold was behind it. The others kept theirs meanwhile.

**Fix.** A mount gives up a hold that has not arrived after 0.3 s beside a copy, link, unlink or rename, as it does beside a fault.

**Cost.** Each such truncation still holds appends up for 0.3 s, and is then a `cut-without-a-hold`.

**Test.** `a_copy_from_a_set_that_is_down_holds_up_no_truncation_of_its_target`, which waited 8.3 s without the fix.

**What is left.** Beside an undecided link, the truncation itself waits for the other set, and keeps its turn meanwhile. That is `turn-waits-for-another-set`.
We did not put a limit on the turn, since its truncation would take one after another and might never fail. The wait could come before the turn instead, which we have not tried.
