# Landing eight changes at once

Eight branches, of 13,000 lines in all, were merged within half an hour. Each had passed the tests near it. The whole check then failed 16 tests. The fixed batch of seeds passed, so the lottery of seeds was not the trouble.

| What failed | How many | What it was |
|---|---|---|
| A model and a test that their authors had not run | 3 | A real stale read in spared leases, and two budgets that were guesses |
| Tests of overloads, and of full disks | 5 | Locking ahead did harm, and went. A longer deferral exposed an old hole in relayed repairs. Eager clients needed errands sooner |
| Tests of round trips | 2 | Dozing cost a round trip, and went |
| Tests that rested on one phase, or on what another branch had changed | 5 | Each was mended, or its cause was |
| `sendfile` beside a truncation | 1 | [An old wrong answer](../bugs/mount/zeroes-in-a-sent-log.md), of about one run in a hundred |

Readers of each other's changes found what no test had: write-behind reused stripe versions after a recovery, and a dozing mount could miss a move.

## What we would do again, and what not

- **Land what is inherited first, from one frozen branch that takes only fixes.** That took one round of fixes, and a second check for a link that we had blamed on our own set-up without reading its log.
- **Run `crowd::` before offering any change of protocol.** Nobody did, since it is slow, and it found the most.
- **Taking a change out is a change of timing too.** It turned two more tests red, which had passed both with the change and before any.
- The processor was the limit throughout. One build of the simulator's tests takes eight minutes of a core, and nine at once each took over ten minutes.

## The rest of the landing

The second whole run failed two more simulated tests: [the budget for appends](../bugs/checks/appends-miss-their-round.md), and [the steps of a stuck set](../bugs/log/hopeless-retries.md). One mended test on real mounts had never been compiled, and failed in its clean-up.
We found that by running the tests nearest to the last changes while the check was still building, and started the check again.

Nobody but its author has checked these: the loosened budgets in `farm/name_costs.rs` and `mount_budgets.rs`, the wait in the test of seals, the two late fixes in `replica` (a hiccup, and an overtaken waiter), the longer rest of a failing pass,
the evidence of a folder that is put back, and the closing of the pin. No new seeds have run on the landed code, and the checks under faults were of earlier builds of the same day.
