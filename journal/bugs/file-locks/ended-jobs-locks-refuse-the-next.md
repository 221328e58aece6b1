# An ended job's lock refused the next job

**Found by** a model that ran loads of file locks on real mounts.

**How it showed.** After a job with 8,000 locks had ended, another machine's `LOCK_NB` got `EAGAIN`.

**Cause.** The holder's mount must answer a question within a moment. After 0.5 s it answered in the same way whether or not its unlock was over.

**Fix.** From level 3, it answers after 0.1 s with a flag which says that it is still unlocking, and the asker asks again. We weighed freeing the wanted lock first. That needs a queue of unlocks, in which one dead set would hold up the others.

**Cost.** A call that does not wait can take as long as the unlock in its way, and 20 s at most.

**Tests.** `thousands_of_locks_are_free_once_their_files_are_closed`, which we saw fail without the fix.
