# A silence lost a lock on a replaced file, although nobody had asked for it

**Found by** a model that tested file locks on real processes, as `lock-lost-with-no-rival`.

**How it showed.** A reader had a shared lock on a file that was then replaced by a rename. After a pause of 10 s, every call on the reader's mount failed.

**Cause.** The silence let the file be deleted with its records. The holder could not tell whether a rival had taken the lock before that.

**Fix.** From level 3, the deletion gives back the tokens that still stood, and its server notes them on the set's counter. A holder that finds its file gone and its token there has lost nothing. A note that is missing still means a loss, so a crash between the two steps is safe. A tombstone would not do, since it is erased within seconds.

**Cost.** A small row on the counter for each such lock, which stays. One client can leave 65,536 at most.

**Tests.** `a_lock_on_a_removed_file_that_nobody_has_asked_for_outlasts_a_silence`, which was expected to fail until now, and `a_lock_outlives_its_deleted_file_unless_a_rival_has_had_it`. We saw the finder's script fail without the fix. The second test caught our first version, in which a renewal still took the deletion for a loss.
