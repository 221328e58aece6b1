# Four gaps in the fixes for dead and unrecorded locks

**Found by** a model that tried to break those fixes on real mounts, at 57d5f974. Each repeated, and passed without its trigger.

| Issue | Steps | Cause, by reading |
|---|---|---|
| `other-lock-frees-a-dead-holder` | Kill a job's mount, and let another machine take its lock and write. The job locks another byte through a running mount, and writes there | `has_it_again` in `neighbours.rs` compares no file, range or mode |
| `getlk-after-restart` | Take a shared lock with two servers down. Pause its mount for 2.3 s, restart four servers, and call `F_GETLK` elsewhere | `find_conflict` takes `Forgotten` for no holder |
| `lock-wait-after-restart` | Restart four servers, call `flock(LOCK_EX)`, and kill the caller. It lived for 5.1 s | The new wait for unrecorded locks heeds no interrupt |
| `relocked-child-is-refused` | Kill the mount of a lock's taker. Its child locks again through `flock(1)` on a running mount, and writes | The process that took the new lock has exited |

**Fix.** The first and the last went with the guess about processes, once [a machine's mounts shared one fate](../../decisions/one-fate.md).
`F_GETLK` now asks as an exclusive lock does, and so waits until the holders have had time to return. That wait counts as an outage, which a signal ends.
A look for the task's end inside that loop would not have been enough: after a signal, a call for a lock went on for 5 s while its set was writable, since on Linux no signal fails a call for a free lock.

**Cost.** After four servers have restarted, `F_GETLK` for an exclusive lock waits for up to 7 s. A lock call that does not wait for holders still sits that time out, except on a `hard` mount. To refuse it would fail SQLite on a free file.

**Tests.** `a_question_about_locks_misses_no_silent_reader_after_a_restart` and `a_signal_ends_a_writers_wait_for_readers_that_a_restart_has_forgotten`. We saw both fail first.
