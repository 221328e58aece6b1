# Four gaps in the fixes for dead and unrecorded locks

Open, with no test and no attempt yet. **Found by** a model that tried to break those fixes on real mounts, at 57d5f974. Each repeated, and passed without its trigger.

| Issue | Steps | Cause, by reading |
|---|---|---|
| `other-lock-frees-a-dead-holder` | Kill a job's mount, and let another machine take its lock and write. The job locks another byte through a running mount, and writes there | `has_it_again` in `neighbours.rs` compares no file, range or mode |
| `getlk-after-restart` | Take a shared lock with two servers down. Pause its mount for 2.3 s, restart four servers, and call `F_GETLK` elsewhere | `find_conflict` takes `Forgotten` for no holder |
| `lock-wait-after-restart` | Restart four servers, call `flock(LOCK_EX)`, and kill the caller. It lived for 5.1 s | The new wait for unrecorded locks heeds no interrupt |
| `relocked-child-is-refused` | Kill the mount of a lock's taker. Its child locks again through `flock(1)` on a running mount, and writes | The process that took the new lock has exited |
