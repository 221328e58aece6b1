# Readers aborted every attempt of a rename whose victim was in a slow set

**Found by** the independent review of 4a7cdd4.

**How it showed.** In the simulator, one of two sets took 1.2 s for each sync. A rename between two directories of the quick set replaced a file of the slow one, while another mount kept looking up the old name. It failed with `EIO` after 100 s.

**Cause.** The source directory and the victim were asked together. The directory's home waits for an intent by the latency of its own set, so after 1 s the reader was told to abort the transaction, whose victim had yet to vote.
Every attempt went the same way.

**Fix.** The inodes of slower sets are asked first. An intent then waits only for sets that are at least as quick as its own, and for the deciders. Those are named in the intent. So whoever is about to abort it first pings their sets, and waits for as long as the slowest needs. Without that, a rename into a slow set was aborted more than once before it got through.

**Cost.** One more sync in series, if the sets' latencies differ and one is over 0.1 s. A mount that has not yet heard from the slow set may still lose its first attempt. A dead client's intent stays for up to 15 s if one of its deciders is in a slow set.

**Tests.** `readers_starve_no_transaction_whose_victim_is_in_a_slow_set` and `readers_starve_no_transaction_that_a_slow_set_decides`.
