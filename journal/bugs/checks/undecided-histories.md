# The simulator's checker left some histories undecided

The simulator's checker left some histories undecided, and overflowed its stack on long ones.

**Found by** our own runs of the simulator. The independent review of 4a7cdd4 showed that those histories were right, and the checker at fault.

**How it showed.** About one seed in 14,000 was neither passed nor failed after minutes of search. And a history of 5,000 calls overflowed the checker's stack.

**The cause.** A wrong guess, such as that a crashed create had no effect, showed only many calls later. The search then tried every order of the calls in between. It also recursed once for each call.

**The fix.** The search keeps its path in a vector. It omits no create whose inode a later call has found. After each call on a name, it looks for a call that has seen that name otherwise, and for which no
call is left to change it. A `Prune` counts as changing nothing. None of this drops an order that could succeed. If 20,000 dead ends do not settle it, narrower searches get their turn before any long one. A new one of those reorders only calls that
share names. Every order that is found is still checked call by call against the reference, so no wrong history can pass.

**The result.** Built into the code of that time, the checker finds an order for all seven [undecided seeds](../../decisions/simulator.md) and four later ones, each within seconds. Only one needs a narrower search.

**The tests.** `a_crowd_of_crashed_calls_on_names_is_decided_by_what_later_calls_find` and `a_long_history_needs_no_deep_stack`.

## A wrong guess about `chmod`s

Seed 2362 of the run with snapshots searched for over ten minutes, and we blamed the snapshots. But the search that was slow was the one without them. Four `chmod`s of a directory overlapped, and the first to return had come last.
Only a stranger's rename, forty calls later, showed that the directory was not sticky. Every search met its 2,000,000 dead ends among the replaces in between, and all fourteen would have taken an hour.

After a `chmod`, the narrower searches now look for a call that its mode would have forbidden. The looks ahead also see what a snapshot has shown. And a search gives up after 100,000 dead ends, which still counts as a failure.
The test is `a_wrong_order_of_two_chmods_is_not_tried_with_every_order_of_a_crowd`.

That gets the search past the `chmod`s, but it gives up further on, at another guess among those replaces. So we gave that seed's calls on names, modes and link counts to Z3: a time for each call, and for each name that
it reads, the latest writer before it. **An order exists.** Z3 finds one in seconds, and finds none once either of two answers is altered. That seed's snapshots were thus never compared, and its timing has changed since.
A solver would be the better second round, if such seeds become common.
