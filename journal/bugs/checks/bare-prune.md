# The simulator pruned as no leader does, and blamed the wrong call

**Found by** seed 79, under the check of what a call among faults is owed, which a model made.

**How it showed.** No order explained a read.

**Cause.** There were two, both in the simulator. Its `Prune` dropped a file's replies without copying them to the counter, as every leader does.
A write that was retried after one server's fault therefore ended as unknown. The history then left that badly served write out, so the read that had seen it looked wrong.

**Fix.** The call runs the leader's own code. A call that is served badly stays in the history, so that the report names it.

**Cost.** None in the product. The seeds reach a forgotten reply that has no copy only when the copying fails.

**Test.** The fixed batch of seeds.
