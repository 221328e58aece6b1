# The histories' model held a program to a lock that it was never given

**Found by** a model that ran the random histories on busy cores.

**How it showed.** A right history was rejected. A lock call gave `EIO` across a pause, another mount took the lock, and the first then changed a file.

**Cause.** Such a call may have landed and kept others out. The model then counted the lock as known from the call's end, and so demanded that its loss stop the mount.

**Fix.** A lock is known from the first call that succeeded.

**Test.** `a_lock_call_that_a_long_pause_cut_short_binds_its_mount_only_by_an_earlier_lock`, which we saw fail without the fix. It also shows that an earlier lock still binds.
