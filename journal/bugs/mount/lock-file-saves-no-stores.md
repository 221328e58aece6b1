# Freeing a lock file saved no stores

**Found by** a model that compared the promises of two releases, and tried this one on real processes.

**How it showed.** A program stored into a mapping under a separate lock file, and unlocked. Its mount died 3 s later, and the next holder read the old byte.

**Cause.** With page leases, the next holder's read recalls the stores, so an unlock seemed to need to save only its own file. That fails if their mount is dead by then.

**Fix.** An unlock flushes every file that its process has mapped shared. So do a downgrade, and a `close` that may free a lock. If `/proc` hides the mappings, all the mount's mapped files are flushed, unless their set refuses.

**Why not always all of them,** as release 0.1.0 did? An unrelated lock then took 3.5 s beside another program's stores, and would wait out another set's outage.

**A trap.** `execve` closes files while it holds the lock that `/proc/PID/maps` needs. Each child of a lock holder would have waited 5 s for that read to time out.
`statm` needs no such lock, and shows that the process has no code yet.

**What our first fix missed,** as a model found that tried to break it. A downgrade saved nothing. And we took a process with no code to have unmapped everything,
but an exit can close its files while something else still holds its memory. That now counts as hidden.

**Cost.** While another file on the mount is mapped to write, an unlock takes a look at `/proc`, and a flush for each such file of its own.
Stores of a process are not saved by another's unlock, unless that has the file mapped too. If its own cannot be saved, its unlock waits for up to 60 s, frees the lock, and gives `EIO`.

**Tests.** `every_way_to_free_a_lock_on_another_file_saves_the_programs_stores` and `an_exit_saves_stores_before_it_frees_a_lock_although_its_memory_lives_on`.
