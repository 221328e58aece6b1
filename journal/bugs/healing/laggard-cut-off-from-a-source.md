# A write failed because its fifth server could not catch up

A write failed because its fifth server reached too few peers to catch up.

**Found by** a model's independent attempt to break the code, with real processes.

**How it showed.** One link between two servers broke, and a few seconds later a third server died. Writes to up to a third of the files that had been written in between hung for 20 s, and gave `EIO`.
Every mount reached five servers. It also showed with no server dead: one server had no peers, a mount missed another, and that mount's writes of over 256 KiB failed.

**Cause.** The home could not send its entries over the broken link, so the server at the other end fell behind. Then a write needed that server as its fifth. A repair needs four sources, and the server reached three.
The leader could only tell it to catch up.

**Fix.** The leader [relays the repair](../../decisions/replica.md#repair-through-the-leader-in-detail). It reaches five servers, and a committed version is on five of six, so it always reaches four sources. A relay through another server would not do, since
the one that is behind may have no peers at all. The copying is the ordinary repair's, with other reads.

A relay can be long, and the home may not need it. So after 2 s a mount that misses a server also forwards its large writes.

**Cost.** Three new messages in wire version 18. None is sent until a write has waited for 0.3 s. The first write to such a file takes that long, plus the copying, which passes the leader's link twice.
At first the server believed the leader, which was [a bug of its own](../security/forged-relay.md).

**What stays.** A write still waits only 20 s for a server that is catching up, by either way. A store that has lost data needs its peers, and so does a server that has just started.
`sixfold heal` does not return while a link is broken.

**Tests.** `farm::relays` in the simulator. The last test there breaks links at random.
`crowd::a_change_fails_in_20_seconds_if_its_fifth_server_cannot_catch_up` staged this very bug, and expected the error. That scene must now succeed, under another name.
The old test keeps its error and its limit, with a fifth server that has lost its disk.
