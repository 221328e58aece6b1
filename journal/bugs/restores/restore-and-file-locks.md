# A restored set gave a lock two holders, and revived a freed one

**Found by** a model that tested the operator's tools.

**How it showed.** A set was restored within seconds while a machine stayed mounted. If the backup was older than its lock, another machine got the lock, and the first went on writing
the guarded file in another set. If the backup had a lock or a page lease that had been freed since, that stayed taken until the old mount was unmounted.

**Cause.** The mount refused the set, but went on pinging it. The pongs vouched for its locks, and its pings kept the revived ones from lapsing.

**Fix.** For locks, a set that a client refuses counts as one that does not hear it. Its pongs vouch for nothing, and each new session is told that the client holds no lock there.
If the right disks come back, the locks have merely lapsed, and are renewed as after a silence.

**Cost.** A mount with a lock in a restored set fails calls on every set until that lock is let go.

**Not covered.** A holder that does not reach the restored set counts on its earlier pongs for up to 7 s. A restore that serves sooner than that after the stop could overlap them.

**Test.** `a_client_neither_counts_on_its_locks_in_a_set_that_has_gone_back_nor_keeps_them_alive`.
