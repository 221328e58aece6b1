# Two crossing moves cut both trees off from the root

Two directory moves both succeeded, and cut both trees off from the root.

**Found by** the independent review of 4a7cdd4.

**How it showed.** One machine moved `a` into `b` while another moved `b` into `a`, and two servers restarted. Both calls returned 0, no path
led to either tree, and `fsck` said that an inode was inside itself. The simulator showed it under 13 of 100 seeds.

**The cause.** The second mover's walk to the root met the first mover's intent. With four servers it could not resolve that intent, so it did what any read
does then: it asked the deciders, heard "not yet", and took the old parent. That answer was true for the moment, but nothing barred the first move from committing afterwards.

**The fix.** `Request::may_pass_intents` says which operations may be answered in that way, and the walk's `Parent` is not among them. It waits for the intent or resolves it, as
a write does. A home refuses a `Parent` that supposes verdicts. We went through the other reads that come before a change: the lookups, a create's look at
its directory and a link's `stat`. The votes check all of those again.

**The cost.** A move fails with `EROFS` or `EIO` while one of the new parent's ancestors has the intent of a move or removal that cannot be resolved.

**The tests.** `crossing_directory_moves_make_no_loop_when_two_servers_restart` in the simulator. The model of names had four-server reads, but no walk among them. It now has
`moves_make_no_loop_although_their_walks_reach_only_four_servers`, and the old behaviour is its flaw `WalkReadsPast`.

**Tried against the fix.** 1,500 simulated rings of two to four moves and exchanges, on one or two sets, with movers paused and pairs of servers down for up to 8 s. None made a loop, and every result matched what had happened.
