# `sendfile` can send zeroes from a log that another machine stores into and truncates

**Open.** The cause is not known.

**Found by** `sendfile_neither_stalls_nor_sends_zeroes_beside_a_machine_that_stores_and_truncates`, once in the whole check. Loops of that test, over twenty at once on 32 overloaded cores, then gave:

| Build | Runs | Failures |
|---|---|---|
| Before [the mount's fewer questions](../../decisions/needless-questions.md) | 120 | 1 |
| With them | 120 | 2 |
| With some of them taken back | 124 | 0 |

Those counts cannot tell the builds apart. A script whose readers opened the file only every 10 to 100 ms found no zero in 43,000 calls.

**How it showed.** The zeroes were at bytes 135 to 2,371, 100 to 2,039, 232 to 3,154 and 486 to 1,623. They always ran to the end of the copy, and **each time both senders had the same length and the same zeroes.**

| Guess | For and against |
|---|---|
| The file had those zeroes. The cutter's `fstat` gave a size from before its last cut, so its next `ftruncate` made the file longer | It explains why two threads agree. Nobody has read the file at that moment |
| The reader's kernel kept a page that was filled to one size, under a larger one | So does this |
| It is the limit [zeroes after an append](../../decisions/page-leases.md#the-kernels-limits), which takes a lost processor | Each run of zeroes is as long as an append can be. But both threads would have to lose theirs at the same point, four times out of four |

**Next.** Make the cutter note each size that it reads and sets, and print those with a failure. That tells the first guess from the others.

**Wrong turn.** We blamed the newest change, and took three parts of it back before the older build had failed. A failure of one run in a hundred needs hundreds of runs of each build.
