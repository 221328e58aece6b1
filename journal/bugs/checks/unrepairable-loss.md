# The simulator demanded reads of three fragments

**Found by** new seeds. It was their commonest failure: 5 of the 8 in 5,000, and seed 9200674. We traced four of these by their messages, and judged two by their faults.

**How it showed.** A call stalled "with one server down". Each run had the same three copies missing: one server had missed a commit, as any may, a second had lost it with its disk's last syncs, and a third was away.

**Cause.** The checker was wrong. It counted a disk's loss as a fault for 4 s after its restart, and then took it for repaired. But other servers had been away all that time, and a repair needs four sources.
No implementation can decode three fragments, and promise 3 asks for four servers that agree.

| Option | Verdict |
|---|---|
| Count the loss until its server says that it is in sync | An excuse. A repair that never ends would pass |
| Count it for as long as any other server is away | Too lax. Four sound sources are enough to repair it |
| **Count it while another server is away, and no source is to spare** | Chosen |

**The new rule.** No source is to spare if fewer than four others run, or if the stores show that another lacks a commit which this one lacks too. The loss is prolonged only while it still counts,
so once the set has been whole for 4 s, nothing excuses it. With no other fault beside it, a call is owed its 1 s as before. The tally `disk.unrepairable` shows how seldom the rule applies.

**Not done.** A directory is whole on every server, so three copies could serve it. A server that is starting could be a source 2 s sooner. Both would weaken the rules that keep old stores from outvoting new ones.
