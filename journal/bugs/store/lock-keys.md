# Each lock and unlock left a deleted key

Each lock and unlock left a deleted key in the index.

**Found by** the independent review of 4a7cdd4.

**How it showed.** Programs held one lock on a file, and kept locking and unlocking another byte, as SQLite does. After ten million calls all six servers froze for seconds at a time.

**The cause.** An owner's record is keyed by a serial, and each call took a new one, so that a late order to revoke could not free a newer lock. Each call thus left a deletion in
the index, and every scan of the file's locks passed them all. This entry is about the keys. The store has a bound of its own on the scans.

**The fix.** An owner takes at most four serials in 4 s. Its further calls in that time keep the last, unless that has been given up. The servers revoke only after 6 s of silence, or on the client's own word, so no
order can name such a serial yet. If a slow unlock has had its serial given up, and then commits, a second entry gives the owner's other locks a new one.
Keying the record by its fencing token would have been simpler, but then every unlock that takes 2 s would cost the owner all its locks.

**The cost.** One more log entry after such an unlock. The format is as it was. An owner that frees its last lock, as in a loop of `flock`, still takes a new key for its next.
That leaves a deletion only if the lock was held across a checkpoint, since [the store writes none](deleted-rows.md) for a key that its index never had.

**The tests.** `an_owner_that_keeps_locking_and_unlocking_seldom_gets_a_new_key`, and `the_rest_of_an_owners_locks_outlive_an_unlock_that_waits_for_paused_servers` for the second entry.
