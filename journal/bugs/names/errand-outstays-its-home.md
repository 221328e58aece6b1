# An errand kept taking the lock after its directory had gone to another home

**Found by** `a_home_gets_its_work_back_without_a_stall_in_a_set_that_has_become_busy`, once errands had been merged: a rename took 1.05 s.

**Cause.** A laggard got its work back while its stand-in, whose queue was 0.1 to 0.3 s long, still had an errand. The steps on an errand's own directory never go to another home.
So the stand-in took that directory's lock five times, over two attempts, and each time everybody else waited for its queue too.

**Fix.** An errand that came to its directory's home is handed back before its next attempt or deciding vote, once the directory has another home. One that came from a mount which cannot reach the home stays.
The slowest calls of the test's four cases now take 0.28 to 0.74 s.

**A wrong guess.** We took it for a flaw of the hand-overs, which were merged at the same time. That load has too few callers for one.
