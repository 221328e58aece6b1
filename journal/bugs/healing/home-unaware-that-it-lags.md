# A home that was refused all leases kept its callers waiting

A home that was refused all leases kept its callers waiting for ever.

**Found by** the simulator, in the random test for [the relay](laggard-cut-off-from-a-source.md).

**How it showed.** An inode's home was cut off from two peers, and a mount missed one of those two. The mount's reads of that inode hung for as long as the links were down.

**Cause.** The two peers reported the home as lagging. The other servers heard both reports, and gave it no more leases. But the home heard neither, and the mount only one, so neither knew of a laggard.
The home had four grants that it could not use. It answered each try as merely late, and the mount sent the call there again.

**Fix.** A home declines a call if so many servers refuse it a lease that no quorum is left. The mount then goes to the next home.

**Cost.** None that we know of.

**Test.** `farm::relays::a_home_that_does_not_know_that_it_is_the_laggard_passes_calls_on`.
