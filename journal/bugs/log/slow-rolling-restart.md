# Calls took over a second while the servers were restarted in turn

**Found by** the [independent check of the promises](../../experiments/promises-checked.md), as W4.

**How it showed.** One server of each set was told to stop and started again, six times over, while the programs kept all cores busy. In most runs a few calls took 1.05 to 1.45 s. Nearly all were renames.

**Cause.** No single request was slow enough to be logged by a mount. The servers' logs showed each next home waiting 0.6 s for the lease of the home that had stopped.
A server that was told to stop left its locks behind, just as if it had crashed. All the calls that had waited then ran at once, beside the recoveries and the server's start.
A rename has several steps, and the kernel runs one rename between directories at a time. On a busy machine that took more than the remaining 0.4 s.

**Fix.** Just before a server ends, its home releases its locks. Each release is an ordinary one, and so follows the recall of the inode's read leases.
From then on the home neither pings nor runs a call. If a reader does not answer within 0.25 s, the server ends anyway, and that lock runs out as before.
A goodbye, such as a mount sends, would be wrong here: it ends all grants at once, while readers still trust their leases.

**Measured** with the same scenario, on six cores that other work also used. In three pairs of runs, the calls over 0.5 s fell from over 200 to 20 or fewer.
Without the fix, four runs of five had a call over 1 s. With it, one of six had one, of 1.004 s: an exchange of two contended names, which we did not trace. There, calls took up to 0.6 s with no restart at all.

**The second fix.** That stop had three flaws.

1. The home has a thread of its own, and nothing woke it. Its recalls and releases waited for its next ping or message, for up to 0.2 of the 0.25 s.
2. The server ended 10 ms after it had sent the releases, whether or not its peers had read them.
3. Its callers got no answer until the process had ended, which is slow on a busy machine.

The home is now woken, and declines all its calls at once. It follows its releases with a ping, and the server ends when each peer has answered that, or its lease there has run out.
In the simulator, with a process that takes 1 s to end, the slowest write fell from 1.0 s to under 0.2 s.

We had also listed `stop-keeps-locks`, because the test with real processes kept finding the lock taken after the stop. It still did after these fixes, five times of five.
The grant was 12 to 16 ms old and had a new holder: the test's mount follows the top directory, and had already had the next home take the lock. The test now has no mount, and one try instead of five.

**What it leaves.** After a crash the wait is still 0.6 s, and a machine that is short of processors can still add more than 0.4 s.
So it is for the locks beyond the 4,096 that the home has used last.

**Cost.** A stop takes up to a lease longer, which is 0.6 s in a set that is not overloaded.

**Tests.** `nobody_waits_for_the_lease_of_a_home_that_was_told_to_stop` and `a_home_that_is_told_to_stop_keeps_its_promise_to_a_reader_that_is_cut_off`, in the simulator.
`a_server_that_is_told_to_stop_hands_its_locks_back`, with real processes.

**Traced once more.** A model's later check had calls of 1.28 s in a rolling restart, and of 1.1 s after a restart of all servers. On four busy cores we had 2.08 s. Every call over 1 s was a change of names.
No server logged a wait for a stopped home's lease during the restarts, and the slow calls were spread over the whole run, up to 7 s after a start. So this is a want of processors, to which healing adds, and it
is now listed under `farm-jam`. `a_rolling_restart_of_a_busy_set_stalls_nothing` holds simulated servers that have queues, but keep up, to the 1 s. It was written after [the lease was shortened](lost-home-leaves-no-slack.md), and has never failed.
