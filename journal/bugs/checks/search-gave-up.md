# The search gave up on histories that were right

**How it showed.** The test of mapped stores and copies failed with "the search gave up at" a `sendfile`. We listed that as the wrong
answer `unexplained-sendfile`, and suspected the kernel's size. That history was not kept.

**Cause.** We recorded 2,292 histories of the same code on a crowded machine, and judged them afterwards. None had a wrong `sendfile`.
But the search gave up on at least two, after 3 million states, and both have an order. Ten writers that queue for one file overlap for
hundreds of milliseconds. After one early wrong guess, the search tried every subset of them before it went back. The call that it names
is only the furthest that it reached.

**Fix.** The limit, the workload and the seeds are the same.

| Change | Effect |
|---|---|
| A write that another could have hidden is marked as free to return, and a state that can do no more than an earlier one is dropped | The slowest of the first 708 histories took 4 s, and not 140 s. Three later ones still took over 20 s |
| Bytes that no later call shows count as one value | The worst of all 2,292 takes 86,000 states |
| Jumping to another branch after each 1,000 states | Worse: 256,000. Not kept |

**Is it as strict?** We gave one read in each of 1,921 histories another's answer, leaving out those that took long. The old search
and the new agreed on all of them, and rejected 644.

One of the recorded histories was truly wrong, with an `ESTALE` after 10 s. [That is fixed too](../../decisions/appends-wait.md#what-we-got-wrong).

**Tests.** `a_long_queue_of_writers_does_not_wear_the_search_out`. Before the marked test went back into the suite, it passed 28 runs
of 28 at a load average of 150. So did 5,196 more histories, most from other seeds.
