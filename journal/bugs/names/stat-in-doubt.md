# A `stat` depends on another set while a change of names is in doubt

Fixed by [showing the old times](../../decisions/stat-in-doubt.md). The rest of this entry is from before that.

**Found by** whom was not recorded. It is what remains of [refusals that moved times](refusal-moves-times.md).

**How it shows.** A create, removal or rename spans two sets, and the set of a decider goes down before the intents in the other are resolved. After 5 s, `stat` in the healthy set shows the times as if the change had committed. If it
had not, they go back when the set returns. If the change is of a subdirectory, the parent's link count is in doubt too. Its `stat` used to give `EIO`, and so did every path through it.

**Why no answer is right.** Take two histories. In one the decider voted, the call returned, and its machine died together with the decider's set. In the other the vote never arrived. The healthy set stores the same in both,
and the times must have moved in the first and not in the second. So a `stat` must be wrong in one of them, or fail. Resolving before the call returns would only move the doubt: the decider's own times could have been seen by then.

**Why it does not fail.** The kernel sends the same `GETATTR` to check a directory's permissions on the way through it as to show its times, and a `stat` of a path does both within one system call. An error would so fail
every path through a directory of a healthy set, which may be the top one. Times that move needlessly cost a program a second look.

**What has changed.** The times are shown whenever the decider cannot be read. At first that held only if its whole set was out of reach, so one damaged directory could fail the paths through another for good.

A false link count can make `find` skip a subtree, which is why that gave an error. But a count of 1 is true in both histories: ext4 and Btrfs use it for a directory whose subdirectories are not counted, and `find` knows that.
So the parent now shows 1 while its count is in doubt, and paths through it work. The cost is that its times can then show as moved too. A time has no value for "unknown", so that half stays open.

**The tests.** `a_directory_has_a_stat_although_the_move_of_a_subdirectory_is_in_doubt`, the one of the known issue `stat-in-doubt`, and the end of `a_vote_that_does_not_decode_is_not_taken_for_a_refusal`.
The simulator's checks allow a count of 1 only where they allowed the error.
