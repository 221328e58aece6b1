# A dead machine's file locks outlasted a rolling restart

**Found by** a model's independent attempt to break the code.

**How it showed.** A mount that held a `flock` was stopped, and the six servers were restarted in turn, with `heal` after each. A waiter got the lock after 17.8 s, where 10 s are promised. With one or two restarts it took 7.5 s.

**Cause.** A lock lapsed for silence only on the word of five servers. A server that has just started gives every client 6.9 s to come back, and was no witness until then.
But `heal` returns about 2.4 s after a start, so up to three servers are too young at any moment.

**Options.** A holder counts on its pongs: two servers that have heard it lately rule five witnesses out. Whatever makes a witness quicker must be known to the holder.

| Option | Why not |
|---|---|
| `heal` waits until the server is a witness | It adds 5 s to each restart, and does nothing for crashes |
| A server saves which clients it has found silent | It must then sync before it answers one that comes back. A disk that goes back a moment would testify against a holder that counts on it, and that is within the fault budget |
| Its peers keep that list | They may miss the news that a client has come back |
| Three witnesses, and a holder counts on four servers | With three servers of one set down, a mount with a lock there could change nothing in the other sets |

**Fix.** Both quorums at once. A lapse takes three servers that have not heard the client for 6.9 s, and five that have **missed** it. A server has missed a client if it is such a witness, or has not heard the client in the 4 s or more since its start.
So a holder is sure for 6.9 s on four servers' pongs, or for 4 s on two. Without restarts, the servers decide exactly as before.

The 4 s are tight on both sides. A change needs 3 s of certainty beyond a gap between two pings. And of servers that restart 2.06 s apart, the second youngest is never more than 4.1 s old.
So five witnesses exist only for a moment before each restart, and garbage collection looks at an inode only every 2.5 s. While a peer is too young, it now asks again every 0.1 s.

**Cost.** A holder that reaches only two or three servers of a set now doubts its lock if those have had a gap of 3.2 s in their pongs, where it took 6 s. It cannot read in that set anyway.

**Tests,** in the simulator. `a_mount_that_dies_at_any_moment_of_a_rolling_restart_loses_its_lock_within_ten_seconds` failed in 96 cases of 96 before.
`a_rolling_restart_takes_no_lock_from_a_mount_that_is_sure_of_it` cuts a live holder off from one server after another.
