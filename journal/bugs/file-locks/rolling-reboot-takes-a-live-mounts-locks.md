# A rolling reboot took a live mount's locks

**Found by** a model that ran loads of file locks on real mounts. e036ebb7 has it too.

**How it showed.** A mount held 4,000 locks, and 32 programs there made small calls. Five servers were each stopped for 7 s, with a finished `heal` between.
At the fifth a rival got one of the locks, and the mount's calls gave `EIO`. A pause of 8 s did the same to the calls.

**Cause.** A server that has been away vouches only for locks that are newer than its return. After five, every lock was in doubt at once.
Each call then started work on all of them, and polled each 50 times a second. The mount's one thread had no time left for its pings.

**Fix.** The mount renews a lock once three servers have been away, while the rest still vouch for it. And every walk over the locks takes 32 at a time,
and skips those that have been renewed meanwhile.

We did not make the calls share one walk. Each has its own patience and signals, and the call that has a lock's turn may be waiting for another.

**Cost.** One commit for each held lock, twice in a rolling reboot. After a pause with 5,000 locks, calls wait about 3 s on busy cores.

**Test.** `servers_that_are_away_in_turn_never_put_a_lock_in_doubt`. The limit of 32 has none: a test of the pause on real mounts passed without it, and took four minutes.
The finder's own script for the pause now passes.

## The same kind, still open

No fix has been built for these.

| Known issue | Cause | What to try |
|---|---|---|
| `readers-locks-jam-their-mount` | No pong vouches for a read-only credential's locks, so each read looks for all | One look for all the reads that ended before it began |
| `ended-jobs-locks-refuse-the-next` | A mount says that a file is in use once its unlock has taken 0.5 s | Free the lock that is asked for first |
| `exit-waits-for-a-strangers-stores` | An exit hides its mappings, so all mapped files are flushed. Saving stores at every unlock brought this | Ask the kernel which files have dirty pages |
