# The histories' model rejected two legal histories with a long pause

**Found by** a developer who ran only the rounds with a long pause (`HISTORIES_SEED=4 HISTORIES_STEP=24`), on a busy machine. Four of about ten failed. `./check` runs one such round.

**An interrupted waiter.** A waiter on a paused mount may be handed a lock, keep others out, and still get `EINTR`. The model allowed that. But the search drops a failed call as soon as it can be explained,
and a waiter that has met a holder can be. So unless it wanted a `flock`, it was no longer there to be handed the lock. The search now keeps a wait that spans a long pause.

**A change that is older than the lock.** One process asked for a lock, and another began a truncation. The mount was paused after the lock's commit, and before the answer. The lock was revoked, and the truncation landed after the pause.
The model demanded that it fail. But it began before anybody on that machine had been granted the lock, so it is like any other write without one. The model now fences only the calls that begin later, and SEMANTICS says so.

**Cost.** None. The mount is unchanged.

**Tests.** The examples `a_waiter_that_has_met_a_holder_may_be_handed_the_lock_later_without_hearing_of_it` and `a_lost_lock_need_not_stop_a_change_that_began_before_it_was_granted`. Each has a neighbour that must be rejected.
`a_change_that_began_under_a_lock_is_not_exempted_by_a_later_lock` shows that only an owner's first lock counts.
