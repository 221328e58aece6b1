# One broken link and one bad disk failed writes

One broken link and one full or hung disk gave `ENOSPC` or `EIO`.

**Found by** a model's independent attempt to break the code, with real processes. The simulator then showed the second and third causes.

**How it showed.** The link between two servers was broken, and a third server's disk was full or hung. Writes to about a third of the files gave `ENOSPC`, or `EIO` after 20 s.
The mounts reached five sound servers. No data was lost.

**Causes.**

1. A home at either end of the link reached five servers, so it kept its callers. But one of its five was the bad one.
2. A mount that missed a server did the same under its own lock.
3. The server at the other end had missed the home's entries, and every other leader needed it as the fifth. It took no [relay](laggard-cut-off-from-a-source.md), because it reached four peers. One of those had the hung disk.

**Fix.** A server is unsound if it is full, is the laggard, or has a hung disk.

1. A home that reaches just five servers, of which one is unsound, declines writes, and abandons an overdue entry. It does not if the caller is in the same position, as when the sixth server is dead.
   All homes would decline then, and the mounts would pass the lock round. The caller tells by `reaches_five`, which used to be true for every write.
2. A mount in that position forwards its writes at any size. If the server only lags, it first makes one attempt of its own.
3. The laggard does not count as a source when a server judges whether it needs a relay. A repair that is waiting for its peers gives way to a relay. An offer that names too few sources is ignored.

**Cost.** No message changes its form. With one server down and another full, mounts forward all their writes. With one down and another the laggard, a third that a write waits for is repaired through the leader.

**What stayed.** A leader that had the hung server's grant, and no sixth server in sync, waited 3 s for its entry. That [has been fixed since](../log/hung-fifth.md).

**Tests.** `farm::unsound_fifth` in the simulator.
