# A read-only mount's many locks jammed its reads

**Found by** a model that ran loads of file locks on real mounts.

**How it showed.** With 1,000 locks and 64 readers, a read took up to 2 s.

**Cause.** Each read looked for every lock by itself.

**Fix.** One look serves all the reads that had ended when it began. After a failed look, and in an outage, each read looks by itself, so that their waits do not add up.

**Cost.** A read can wait for two looks. A look still takes a few microseconds for each lock.

**Tests.** `a_read_only_credentials_many_locks_do_not_slow_its_reads`, which we saw fail without the fix.
