# A server that could send but not hear kept its locks for 3.6 s

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** With all packets to one server lost, and none from it, calls to the files of its home took 3.6 s. With that server dead they take under 1 s.

**Cause.** Its home's pings arrived and renewed its leases, while no recall reached it. The leases ran out only after it had closed its connections, 3 s later.

**Fix.** While its own server answers and none of the five peers does, a client inside a server asks for no lease beyond the one in its first unanswered ping. That needs no verdict on who is slow. It does not apply once an overload has lengthened the lease.
A first version struck as soon as every peer had a ping outstanding, and ended healthy leases at the start of an overload.

**Cost.** If all five peers pause together, a home's grants can be revoked sooner afterwards.

**What was left.** Under a mixed load the slowest call still took about 1 s, and in some runs just over. [A later fix](../overload/limping-server.md) ended that, and `one_server_that_can_send_but_not_hear_stalls_nothing` guards it.

**Test.** `a_home_that_can_send_but_not_hear_loses_its_lock_within_a_second`, in the simulator.
