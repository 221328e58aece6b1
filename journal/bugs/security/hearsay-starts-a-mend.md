# One server's word started a whole mend

**Found by** the model that made servers [pass on an unfinished mend](../restores/restart-forgets-a-mend-without-room.md), by reading. It was the known issue `hearsay-starts-a-mend`.

**How it showed.** In a set that had once been restored, one greeting could claim that a whole mend had been put off. That mend would give a liar's junk names in `/lost+found`.

**Cause.** Any past timeline was enough for the claim to be believed.

**Fix.** A second peer must show that a mend is due, or that a whole one is unfinished. After a true mend they all do, since they learn of its end and of what it has left from one greeting.

**Cost.** None. One server can still start the lesser mend across sets, as any writer can by a false debt.

**Test.** `one_peer_cannot_have_a_whole_mend_repeated`, which we saw fail first.
