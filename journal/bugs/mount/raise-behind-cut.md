# Just after a truncation, a mapping missed another machine's append

**Found by** the simulated kernel, which a model wrote.

**Cause.** The append's notice needed a raise, the raise had to follow the cut, the cut waited for a page-in, and that for the leader. The mount confirmed the notice after 0.1 s without the size.

**Fix.** The leader takes no write [until every cut is over](../../decisions/holds.md), and serves page-ins meanwhile. [Five earlier cures](../../decisions/appends-wait.md#what-is-left) all tried to break the circle once it had closed.

**What is left.** A cut [that no turn covers](../../decisions/holds.md#what-is-left) is as it was.

**Zeroes beside an `unlink`.** A model also found a mapping that kept zeroes in the page that had been cut and written again, in one round of 150. Any of the mount's refreshers could take the smaller size,
and so make the cut, but only one's return was awaited before the raise. Now only that one is given it. The same script then found none in 1,340 rounds. `a_mapping_has_a_tail_that_is_cut_and_written_again_beside_unlinks` failed in one of three runs without the holds.

**Tests.** `a_mapping_has_a_write_that_has_raced_with_a_truncation` and `appends_and_mappings_are_right_beside_a_truncation`. Both were seen to fail without the fix.

**Later.** Such a cut now [takes the exclusive lease](../../decisions/cuts-under-the-lease.md).
