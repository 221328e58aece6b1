# A call was refused for a lock that nobody ever held

**Found by** the random histories on several mounts, a check that a model made. It failed now and then.

**How it showed.** A call that does not wait was granted its lock at the home, and its mount was then paused. Another machine's call met that
lock and got `EAGAIN`. The lock lapsed, and somebody took it. When the mount went on, the first call got `EAGAIN` too.

**Cause.** [A lock that is lost before its program hears of it](flock-grants-a-lost-lock.md) was asked for again, as if the first grant had left no trace.

**Fix.** Such a call fails with `EIO`, which says that it may have had an effect. The lock is let go, so the mount is not cut off.
A second try that succeeded would be as wrong as one that was refused, since one call would then have held the lock twice.
A call that waits still goes on waiting, but no longer asks again once it has had a signal.

**Cost.** An `EIO` for a call that a silence of 7 s has caught between its grant and its answer, if another machine has taken the lock meanwhile.

**Test.** `a_call_whose_lost_grant_has_kept_another_out_reports_no_plain_refusal`. We saw it fail with `EAGAIN` without the fix.
