# A restarted server forgot the time that it had granted for a sweep

**Found by** a model's review of the code. The simulator shows it. Nobody has shown it on real processes.

**How it shows.** A mount that needs 4 s to drop its pages is cut off, and its set restarts at once. Another machine's write returns while the old page is still cached.

**Cause.** The [sweep time](../../decisions/sweep-time.md) is kept only in a server's memory. After a start, a server waits 2 s for old leases, which leaves a sweep about 1.2 s.

**At first** none of these was built:

| Option | Against it |
|---|---|
| Always wait 7 s after a start | Calls fail after 5 s, so every quick restart of a set would give errors |
| Store the longest time in the superblock, and wait only that | The same whenever some mount has gigabytes mapped, unless changes learn to wait for it. It also changes the format |
| Limit each mount to what it drops in 1.2 s | Random loads over a larger mapping become hundreds of times slower |

**Fix.** We had meant to build the second, and [built the third](../../decisions/sweep-time.md#a-fixed-time). In any real set some mount has pages, so the second would have slowed every restart.

**Tests.** `a_mount_keeps_no_more_pages_than_it_can_drop_while_its_servers_restart` has the limit and the restart on real processes.
`a_write_waits_for_such_a_sweep_although_the_servers_have_restarted` used to ask for 4 s, which no mount can any more. Its sweep now takes the fixed time.
