# Page-ins and writes were overtaken by one page lease after another

**Found by** a model, in a trace of real mounts. It is the cause that [the mixed load](../../experiments/mixed-load.md) had suspected for `ring-append-stall`.

**Cause.** A page-in that has waited behind a lease has always been overtaken by a notice, and must read again. Only one client at a time could have a lull, which ended with its second read.
The next lease's notice then raced with that answer. One page-in took five tries.
A write runs in the entry that ends the lease only if it needs no fetch, and no cut is under way. Otherwise the next lease got in first.

**Fix.** Any number of readers share a lull, and each leaves it once its page is served. A write that has been held up keeps the next lease back in the same way. No message changes.

**Cost.** One more read for an overtaken page-in. A lease can wait 30 ms and a tick for a writer that has gone, or whose cuts need that very lease.

**Test.** `loads_and_a_rings_appends_get_their_turn_beside_truncations`, whose slowest call took 0.8 s. On overloaded cores it [still fails](slow-turns-on-busy-cores.md).
