# Six cases that failed in the simulator

**Found by** the simulator's tests, which models wrote. They began to fail when the checker tied its excuses to each fault's time, and other fixes changed what each seed draws.
For a while each batch passed over its case. None does now. One was a bug, and the others were faults of the tests.

| Case | Listed as | What it was |
|---|---|---|
| Case 5 of `restore_amid_moves` | `mend-misplaces-a-moved-file` | [A bug in the mend](../restores/half-resolved-move.md) |
| Seed 79 | `deleted-answer` | The simulator [pruned as no leader does](../checks/bare-prune.md) |
| Case 73 of `four_read_after_a_power_cut` | `four-cannot-read` | Four servers that did not agree |
| Seed 718, and upgrade 35 | `names-stall-after-faults` | A wait for a dead client's intent, within its promise |
| Upgrade 55 | `names-stall-after-faults` | A wait for the lease of a client that `--force` had shut out |

## Four that did not agree

The test stopped a writer after four sends, and took those to have gone to servers 0 to 3. They had gone to 0, 1, 4 and 5. So two of the four that came back had the entry, and two lacked it.
The promise is for four that agree, and these cannot know more: the other two may have had it too, and a third may have lost it with its power.

The test now asks each server whether it has accepted the entry, and picks the four by that. It has the same twelve cases, and fails if the count is not what it meant.

## Dead clients' intents

In 718 a client crashed with the resolves of its last creates deferred. Its successor renamed those files 3.1 and 4.2 s later, and waited 1.05 s for each intent.
In 35 a lookup met the intent of a `link` whose machine had lost its power 5 s before. Whoever meets an intent waits a second before it asks the deciders, however old the intent is.

The checker forgot every fault 4 s after its remedy, and then demanded the 1 s of promises W1 to W4. Those are for no fault, or for one server's.
For a dead holder, W7 gives 10 s from its loss and W8 gives a call 3 s. The checker now demands both of these: such a call must succeed, within 3 s, and by the tenth second
unless it takes under one. Nothing changes for a call with no lost client in the ten seconds before it.

## A client that is shut out

In 55 the old client took a shared lock on the top directory, and 12 ms later the floor rose past it. The next writer waited for its lease, as it must: the client may still answer from its cache.
The run does what `sixfold upgrade --force` does, but recorded no fault. It now records that client as cut off at that moment.

## A wrong answer that was none

Seed 79 first failed as "not linearizable", and we took it for a wrong read. The checker had dropped the failed write from the history before it complained of it, and so could not explain the bytes that others had read.
A call that is served badly now stays in the history.
