# An NFS client reclaimed a lock that another had held meanwhile

**Found by** an independent check of 0.3.0. Two increments under the lock, with a restart of Ganesha between them, left 1.

**Cause.** Ganesha's locks end with its process, and its grace period binds no mount.

**Fix.** `Graceless = true`. The reclaim gets `NFS4ERR_NO_GRACE`.

**Test.** `an_nfs_client_cannot_reclaim_a_lock_after_a_restart`.

**Cost.** Every restart or takeover ends the clients' locks, also those that nobody wanted.
