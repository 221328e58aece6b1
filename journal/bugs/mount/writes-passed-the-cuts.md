# `sendfile` sent zeroes, and calls stalled, beside a machine that stored and truncated

**Found by** a model that tried to break [the holds](../../decisions/holds.md) on real mounts. It saw zeroes in 6 of 55 rounds, and once a false `EAGAIN` from a copy.
Without the holds, the same load stalled for seconds, which was the known issue `stall-behind-a-cut`.

**Cause.** Truncations with stores starved a write that the leader had refused, so we let its second try pass the cutting phase. That is the model's flaw `LeaderLetsWritesPass`.
A trace of four such loads had 122 notices in 30 s that were confirmed behind a cut, each after 0.1 s. The page-in that held up the cut then got the new bytes, and the cut zeroed them.
The mount drops that page before it raises the size. But once the file was closed, any lookup's reply could raise the size too.
The trace showed all but that last step, and we did not see the zeroes ourselves.

**Fix.** No write passes a cut. A refused write asks every mount whether its cut is over, and names that turn in its next try. [A lull](overtaken-behind-a-lease.md) keeps its place meanwhile.
A reply moves a closed file's size only once its pages and cuts are gone. A write's answer waits for the kernel's size without a timer, unless a cut is behind a page-in.

Three of those loads then had no such notice in 20 s, and their slowest call fell from 2.1 s to 0.8 s.

**Cost.** A write can be refused once for each truncation that gets ahead of it.

**Test.** `sendfile_neither_stalls_nor_sends_zeroes_beside_a_machine_that_stores_and_truncates` is that load, and has not been seen to fail. A script with three such loads at once stalled for 4.5 s without the holds.
`no_call_starves_beside_truncations_by_machines_that_have_stores` was seen to fail without them.
