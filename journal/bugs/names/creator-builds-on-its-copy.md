# A creator built its next log entry on a change that the log had lost

**Found by** reading, while [leases were made to outlast their client's writes](../../decisions/short-cuts-for-names.md). No release has it.

**How it shows.** An errand makes a symlink, and its home leases the new inode to the creator. The copy has the birth's resolve, which is still deferred, under the version of the entry before.
The home dies, and the creator takes the lock. The grants show that same version, so it keeps its cache, and its next entry says that the inode is alive. But the items that the resolve had stored,
the pointer and the symlink's target, died with the home.

**The fix.** A cache survives into a lock term only if its state is the log's too, as was already asked when a lease arrives.

**The test** is `a_creator_that_takes_the_lock_from_a_dead_home_builds_on_the_log_and_not_on_its_copy`.

The same lease hid a new program's writer for 0.1 s, in which another machine could have run it with no `ETXTBSY`. The creator of a file that can be run now gives the lease back at once, and
`a_program_that_is_still_being_written_cannot_be_run` tests that.
