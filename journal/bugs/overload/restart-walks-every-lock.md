# A restarted server took over a minute to answer

**Found by** [restarting a server under the peak](../../experiments/faults-on-separate-machines.md), on 44 machines.

**How it showed.** The mounts had read several libraries, so the set's homes held 126,000 locks for read leases. A server that was stopped and started voted after 2 s, and then hardly answered for 70 s, and the second time for 100 s.
Its peers' sessions with it ended again and again. The longest calls took 19 s and 43 s. None failed, and no answer was wrong.

**Cause.** The homes ask a server that has come back for 6,400 of its lost grants a second. Each request waits in its lock's queue until a job has read the inode's row, and two jobs of 64 rows are out at a time.
Every 25 ms a tick looked at all locks that had waiters, and had each reviewed. While 600 mounts were sending their references again, the requests piled up, until a tick took longer than 25 ms.
From then on a tick was due after every event, so each job of 64 rows cost a walk of tens of thousands. When a session ended, its home began again with all its locks. A profile had half of the server's time in that walk.

**Fix.** A tick looks at every lock whose copy is ready, but at only 256 of the others. Those are reviewed anyway when their rows have been read.

**Measured** once on 42 machines at 30,000 operations a second, with 161,000 such locks, and 600 mounts that had each looked at 3,000 files. The server answered throughout, and the set had healed after 34 s.
The longest call took 3.3 s, so **the promised second is still missed at that size.**

**Test.** `a_tick_looks_at_every_lock_that_waits_for_its_holder_but_at_few_that_wait_for_the_disk`. The simulator could not have found this, since a walk takes none of its time.
