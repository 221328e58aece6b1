# A dead machine's file locks outlast a rolling restart

A dead machine's file locks outlast a rolling restart (open).

This bug is open, as `restarts-keep-locks`. It costs time, and no data.

**Found by** a model's independent attempt to break the code.

**How it showed.** A mount that held a `flock` was stopped, and the six servers were restarted in turn, with `heal` after each. A waiter got the lock after 17.8 s, where 10 s are promised. With one or two restarts it took 7.5 s.

**Cause.** A lock is revoked for silence only on the word of five servers. A server that has just started gives every client 6.9 s to come back, and is no witness until then.
But `heal` returns about 2.4 s after a start, so up to three servers are too young at any moment.

**Why it is open.** We have built no fix. A holder counts on those five witnesses, so fewer would not be safe.
`heal` could wait until the server is a witness, which adds 5 s to each restart and does nothing for a server that keeps crashing beside a dead one.
A full fix has a restarted server carry each client's silence over from its last run.

**Test.** `a_dead_mount_loses_its_lock_within_ten_seconds_while_the_servers_restart_in_turn`, in the simulator, is expected to fail.
