# A mount that was told to stop freed its file locks ahead of its writes

**Found by** a model's independent attempt to break the code.

**How it showed.** A mount got SIGTERM while its packets to one server were being lost. Another machine had its `flock` a second later, and wrote some files. The first program's forwarded writes then landed over those.

**Cause.** The mount's goodbye ended its sessions, and so freed its file locks at once. A forwarded change can start for 2.4 s, and [is safe](lost-lock-guards-nothing-else.md) only because a lock outlasts that much silence.

**Fix.** A mount says no goodbye while a program has a file lock. It leaves as if it had been killed.

**Cost.** Others then wait about 7 s for its file locks, and for a lease to run out on whatever else it held.

**Test.** `a_mount_that_is_told_to_stop_keeps_its_file_locks_while_a_forwarded_change_could_still_start`.
