# A dead machine's many locks took over 10 s to come free

**Found by** a model that tested file locks on real processes.

**How it showed.** A mount with 48,000 locked files was killed. Sixty waiters got their locks after up to 13.6 s.

**Cause.** Garbage collection lets locks lapse file by file, in the order of their numbers.

**Fix, in part.** When a client falls silent, the files that another client has open go first. That covers every waiter.
A file that is opened only later still waits its turn, which is the known issue of this name. Many machines that die at slightly different times also queue behind each other.

**Cost.** One look at each such file's references.

**Test.** `a_dead_clients_lock_that_somebody_wants_is_freed_in_time_however_many_it_had`.
