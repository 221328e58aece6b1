# What no server can know after a restore

Open. Each argument gives two histories that leave the same bytes in every node within reach, and demand different answers. So no rule is right in both.
A model wrote them, and [another has tried to refute them](../../decisions/limits.md). Each keeps a test that fails.

## The last writes

`young-rollback`. In one history five servers sync a write, and the disks of all five then go back to just before it. In the other the write is never sent, and the power fails.
The mount is gone in both. The second is within the budget, and must be served, so the first is served too.

With three disks gone back, the twin is a write that had reached only two servers when the power failed. Two fragments decode nothing, so that file must be read as it was.
Only whole copies on every server could keep such a write. That would be replication, and would still fail with five disks.
A note on a second disk helps only if every write waits for it, and then that disk can go back too.

This does not cover one part of the issue. A commit that one server knows of is overwritten if its peers have since made more changes than it has.
To tell that from a server that is merely behind, each version would have to name all its ancestors. We have not tried that.

## A set that is alone

`forgotten-set` and `restored-set-forgets-revocations`. In one history a set's machines are copied at some moment, the volume goes on, and the copies start while the other sets are down.
In the other the power fails at that moment, and only this set comes back. The second must take writes, serve its credentials, and delete files if it is the only set that it has ever known.
To wait for another set would turn each double outage into a stop of the sound set, and would do nothing for a set that knows of none.

## A revert with memory

`revert-in-an-outage`. The twin is a set whose machines were paused for as long. It [asks the other sets](../../decisions/audits-before-sessions.md) before it opens a session. Three cases were left. A second reader could not refute the first two, and did refute the third:

- The set that has the evidence does not answer. The paused twin must serve while that is down, and within a second.
- The mount was reverted too, with its connections and its clock. Its twin answers from its cache, with no message.
- The deciding vote of a move arrives after the audit. Until then no node within reach has evidence, and the twin has only reconnected. To wait out that vote would cost every new session over 4 s.
  But only a server whose clock has missed some time need wait, and [it now does](../../decisions/audits-before-sessions.md#a-vote-that-comes-after-the-audit).

## Inode numbers

`inode-number-reused`. A set that goes back with its clocks is in the same state each time, so only chance can make its numbers differ. It has 2<sup>48</sup>, so the odds of a repeat are never zero.
They could be lower: the test finds a repeated block after 57 reverts. But longer hops [use the numbers up](../../decisions/inode-numbers.md), which harms volumes that are never reverted.

## Old names

`old-name-comes-back`. A file gets a second link in another set. In one history its first name is then removed, and in the other it is not. The removal touches only the file and its first directory.
If their set is restored, all stores are the same in both. The mend must keep the first name in the second history, and so brings it back in the first.
Likewise, if only one intact store lacks a file, that store may have missed its birth or seen its deletion.
