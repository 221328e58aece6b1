# A program goes on without its lock through a new mount (open)

**Found by** an independent tester.

**How it shows.** A script runs under `flock`. Its mount is killed or stopped, and started again. Another machine takes the lock and changes a file. The script then overwrites that change, and exits with 0.
A SQLite connection in `BEGIN EXCLUSIVE` opens its journal by path, and leaves it hot. The next reader [rolls back](bug-stale-rollback-journal.md) what another machine has committed.

**Cause.** Which processes count on which locks is known only to the mount's process. Calls through the dead mount's descriptors fail, but these programs make none before their change.

**What a fix needs.** Each mount would record its locks and their takers outside its process, before it grants them. The next mount on that path would count those as lost while a taker or an heir keeps the old descriptor.
To stop every process that has a descriptor of the dead mount needs no record, but would also stop each shell and editor that never had a lock. We have tried neither.

**Test.** `a_lock_that_is_lost_with_its_mount_stops_its_program_on_the_next_mount`, which is expected to fail.
