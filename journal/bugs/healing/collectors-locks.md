# Garbage collectors crowd a server's table of locks

**Symptom.** `many_inodes_that_wait_for_a_ruined_inode_hold_up_no_other_garbage` plants 500 inodes whose intents can never be
decided. Since c5f2e2dd a server keeps 1,204 to 1,277 locks in it, where the simulator allows 1,200.

**The wrong guess.** We had written that the tries hold their locks while they wait for the ruined inode. They hold none.

**Cause.** The counts at the moment of failure showed it: two servers had just repaired an inode, and five collectors had each asked for over
500 locks. The "ruined" decider is not ruined, since its two odd copies are [proved false](../../decisions/alibis.md). The servers begin
on an inode 0.4 s apart, so that one does the work. But all six were waiting for that decider, got their verdicts together, and locked every inode.
Any slow decider does the same, such as one in a set that comes back after an outage.

**Tried.** Counting only the busiest peer's locks made the test pass, since the product's limit is for each credential. But that
check is weaker than the one that 1bebff9 passed, so we took it out again.

**Fix.** After a verdict that took longer than a round, the servers take their turns again. Each then looks at its own copy, which needs no lock,
and goes on only if the intent is still there. Transaction records are treated alike. A limit on the tries under way would not have done: those
that wait for good would fill it.

| 200 inodes, 7 seeds | Lock terms of all servers, for any purpose |
|---|---|
| Before | 1,321 to 1,416 |
| Now | 406 to 543 |

Making each turn long enough for a ping to bring the news of the commit gave 398 to 555, so we did not keep that.

**Cost.** If the inode's first homes are down, such an intent lasts 0.4 s longer for each.

**Tests.** `intents_whose_decider_answers_late_are_not_resolved_by_all_servers_at_once`. `many_inodes_that_wait_for_good_hold_up_no_other_garbage` has a decider that does stay ruined.
