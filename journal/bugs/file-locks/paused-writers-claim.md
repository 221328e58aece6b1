# A writer that had been paused took a lock over a reader's

**Found by** a model that tried to break [shared locks on four servers](../../decisions/unrecorded-locks.md). No release has it.

**How it showed.** A mount was paused just after an exclusive lock. Another took an unrecorded lock. The first went on, and got its exclusive lock at once.

**Cause.** A client trusted its claim until a server said that it had lost the flag. But servers pass over a silent client's flags without a word.
The same held for a pause between the question and the commit, and for the claims behind `ETXTBSY`.

**Fix.** Every claim ends when four servers' pongs no longer rule that out. A request for an exclusive lock carries a permit with that time, as a change under a lock does, and asks again when it runs out.

The reader had the same mistake. It took two servers' pongs for enough, as they are for a recorded lock, so it could go on changing other sets after four servers had let a writer in. It now needs four.

**Weighed.** To ask before every lock would leave the pause inside the call. To check after the grant would keep the two apart, but cost the reader its lock.

**Cost.** None without a fault. After a silence of about 4 s, one more round trip.

**Tests.** `a_writer_that_was_paused_just_after_its_last_lock_asks_again`, `a_writer_that_is_paused_at_any_moment_of_its_call_takes_no_readers_lock` and `a_reader_that_only_two_servers_hear_stops_its_changes`. We saw each fail without its fix.
