# The simulator's liar could stop its set, and nobody came to end that

**Fixed in the simulator.** The product did what [it should](../../decisions/stopping-in-doubt.md#a-dispute).

**Found by** seed 722 of the fixed batch, after changes of timing: a listing got `Disputed`.

All six servers had accepted an honest entry on one of the attacker's own inodes. Before they heard of its commit, the attacker sent a rival and called that committed. Five took its word, and the sixth had heard of the honest commit first.
That is a dispute, and [a writer is trusted](../../../docs/security.md#what-a-writer-is-trusted-with) not to cause one. The run was written before a dispute stopped its set, and still demanded every call's success.

| Option | Verdict |
|---|---|
| Let calls fail during a dispute | An excuse, which would also hide a dispute about an honest inode |
| Stop the attacker from claiming commits | Loses the cover of those lies, and shifts every attack's timing |
| Have no server learn a rival of a prepared entry from a client | Closes this order of events only. The lie can reach one server before the honest entry does |
| **An operator gives the commit up,** if only the attacker's inodes are disputed | Chosen. No check has changed, since calls wait 5 s for their set. It also runs `heal --give-up` under an attack |

Nine other seeds with attacks gave the same traces before and after.
