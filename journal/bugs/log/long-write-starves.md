# A long write starves beside mappings

With no fault, a write of 1.2 MB took up to 7.6 s while other machines stored into the file.

**Found by** a model, with [the mixed load](../../experiments/mixed-load.md).

**Cause.** A call waits for a page lease in the leader's queue, and runs in the log entry that ends the lease. But a write of over 256 KiB takes the lock itself, and finds the lease in its way.
The lock then goes back to the home, which ends that lease and grants the next in one term. The write is in no queue there. A small write turns to the home in that case, and a long one may not.

**Fix.** A call that was blocked goes to the home at any size. Each figure is the slowest call in 15 s, with both builds side by side on three busy cores.

| Without it | With it |
|---|---|
| 2.6 s, 5.0 s, 2.8 s | 1.1 s, 2.4 s, 0.9 s |

A write that must first fetch a stripe was overtaken at the home too, so it now [keeps the next lease back](../mount/overtaken-behind-a-lease.md).

**Cost.** Such a write's bytes pass through the home.

**Test.** `a_long_write_gets_its_turn_beside_stores_on_other_machines` was the known issue's.
Another model found that such a write took 1 s even beside an idle mapping, since its recall was only a note at its own client. That is `a_long_write_recalls_an_idle_mappers_lease_at_once`, which was seen to fail without the fix.
