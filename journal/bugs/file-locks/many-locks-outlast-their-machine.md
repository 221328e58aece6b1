# A dead machine's many locks took over 10 s to come free

**Found by** a model that tested file locks on real processes.

**How it showed.** A mount with 48,000 locked files was killed. Sixty waiters got their locks after up to 13.6 s.

**Cause.** Garbage collection lets locks lapse file by file, in the order of their numbers.

**Fix, in part.** When a client falls silent, the files that another client has open go first. That covers every waiter.
A file that is opened only later still waited its turn. Many machines that died at slightly different times also queued behind each other, which a model found as `dead-crowds-locks-outlast-ten-seconds`.

**The rest of the fix.** A server with over 128 files to get through says so in its pongs, as one in [a split set](dead-lock-outlasts-a-split-of-servers.md) does. From level 3, a mount that is kept out then
lets that one lock lapse itself. We saw `a_dead_machines_locks_are_free_in_ten_seconds_however_many_it_had` fail without that.

**Cost.** One look at each such file's references. During a backlog, a mount that is kept out asks six servers about the file, at most twice a second.

**Test.** `a_dead_clients_lock_that_somebody_wants_is_freed_in_time_however_many_it_had`.
