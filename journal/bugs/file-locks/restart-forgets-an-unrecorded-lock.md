# Restarts let a writer past an unrecorded lock

**Found by** the model that designed [such locks](../../decisions/unrecorded-locks.md), which listed it as a known issue. No release has it.

**How it showed.** A reader had its lock on four servers, and was silent for 2 s while they restarted. A writer got the lock.

**Cause.** A server that had just forgotten all flags answered that nobody had one.

**Fix.** For its first 6.9 s it says that it may have forgotten, as it does of running programs. The asker waits until three servers know, since a flag stands on four.
We had feared a stall in each rolling restart, but that came from asking for four.

**Cost.** While four servers of a set are down or younger than 6.9 s, exclusive and unrecorded locks wait. After a restart of the whole set, that is 7 s in place of 2.

**Test.** `the_lock_outlasts_a_restart_of_all_servers_beside_a_short_silence`, which was expected to fail until now.
