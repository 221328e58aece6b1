# The wait for a dead mount's intent began again at each move of the lock

**Found by** seed 946, after other changes of timing. A create took just over a second.

**Cause.** A mount had died with an intent on that name, and an outage kept anybody from clearing it. Afterwards a lookup was the first to wait for it, and should have cleared it a second later.
But a leader notes since when it has seen an intent beside the inode's state, which it loads anew whenever another leader has written. So each such write began the second again.

**Fix.** The waiting call keeps that time too.

**Test.** `a_wait_for_an_abandoned_intent_does_not_begin_again_whenever_the_lock_has_moved`, whose lookup takes 1.55 s with the planted bug. Seed 946 had passed by then in any case, since its timing had moved.

**What stayed,** until [intents got an age](old-intent-is-waited-for.md). Whoever first meets such an intent after an outage still waits its whole second, unless garbage collection comes first. About one seed in 200 of `--runs crowds` fails so, by a few hundredths of a second or more: 693017 and 693220 just after e8cd2ecb, and 20001127 on a4ad545f.
In each a mount had just unlinked the name, and servers then kept restarting. We inferred the intent from the calls, and did not look at the stored state. It has no staged test, and so no entry among the known issues.
An intent's time cannot show its age, since later changes of the directory move it. Its rank shows only the age of its call, which may have been retrying.

**Beside it,** `a_call_whose_every_attempt_is_aborted_ends_at_its_deadline` failed since its call succeeded. Its rival's four loops each waited for an answer, and so left gaps in which a quicker attempt could fit. The rival now sends at a fixed rate.
