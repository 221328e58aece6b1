# A page that was served for a cut outlasted the last `close`, and went stale

**Fixed.** `no_page_of_a_cut_outlasts_the_last_close` stages it between simulated kernels.

**Found by** `sendfile_neither_stalls_nor_sends_zeroes_beside_a_machine_that_stores_and_truncates`, in about one run of a hundred on overloaded cores. Both senders always had the same zeroes, up to the end of the copy.

## The cause

A page-in that holds a cut up is answered without a lease, and the end of the cut drops that page again. But the last `close` swept only a node with a shared lease, and then forgot its record of pages.
If the refresher was slow to return, the end of the cut found no record, and dropped nothing. The kernel kept a page of which the mount knew nothing. Every later notice passed it by, so an append showed its padding, and an overwrite would not have shown at all.

## The fix

A node counts as shared while it has a served page and no exclusive lease, whether or not it has a reference. So a notice, a gap and the last `close` all sweep that page, and the record stays until they have.

## What it may cost

With the fix, the program of step 1 below found no zeroes in 1,103 runs of 10 s. Without it, it found them in 3 of 876, all under the one kind of load with which we began, where the fixed build then had none in 422.

**But 13 more runs of the fixed build ended in `SIGBUS`, and none of the old one.** Ten came while the cores were sixteen times overloaded, with no old build beside them. Side by side it was 3 of 684 against 0 of 678, which chance gives one time in eight.
Those three were loads on the machine that appends. That was [an older bug](store-beside-a-cut.md), in which a cut outside a turn met an append.
With that fixed, the same five roles ran for 90 s with the cuts on a busy core: no load failed, and none of 7,611 calls sent a zero.

## How we got there

1. A program with the test's five roles noted every call, and read the file again after a failure. Eighteen copies on overloaded cores failed once in 90 runs of 10 s.
2. Its record settled three guesses at once. A plain `read` had no zeroes, so the file was sound. A second `sendfile` had them too, so no thread had merely lost its processor. And the sends had taken 10 µs since well before, through another machine's exclusive lease. So a page had been lost track of.
3. Only one path serves a page without a lease. A log line where the record is forgotten fired twice in 108 runs, and those two runs were the two that failed.
4. The first three staged tests passed. It takes a `close` and an `open` inside one cut, so that the shared lease has gone while the cut's bytes are still kept.

## Wrong turns

We first blamed [the newest change](../../decisions/needless-questions.md), and took three parts of it back before the older build had failed too: 1 run in 120, against 2 in 120 and then 0 in 124. Those counts cannot tell builds apart.
A record of one failure said more than all of them. Our leading guess had been that the cutter's `fstat` was stale.
