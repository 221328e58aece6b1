# Two faults of one server add up to over a second

**Found by** the simulator, once a model had tied its excuses to the faults that each call meets.

**How it showed.** In 2 of 1,200 runs about leases. A home stopped hearing one mount and crashed 0.75 s later, and a create took 1.19 s. Another lost its peers and then its power, and a read of permissions took 1.08 s.

**Cause.** Two of the test's 160 cases fail, and both have been traced. In each the mount can no longer reach the home, and turns to the next after 0.35 s.

- The next home recalls the lock. The first must wait for that mount's read lease, pings meanwhile, and dies. Those pings keep all its grants for another 0.6 s.
- A create first gets past the home for one inode. The home then loses its power, and the create's next step waits for its lease on the directory.

**Fix.** None. Each wait is one whole lease that began before the second fault, so only [a lease of half the length](lost-home-leaves-no-slack.md) would end both in time. One of 0.4 s passed all 160 cases, but costs plain opens a round trip. For the first case, a recalled grant
could run out whatever its holder's pings say. That needs a deadline for each grant on both sides, and would end a healthy home's turn in a slow set. The checker holds one fault of a server to 1 s, and several in a row to 10 s.

**Test.** `a_home_that_is_partly_cut_off_and_then_dies_holds_no_call_up_for_a_second`, which is expected to fail.
