# A client kept a copy that lacked its own write

**Found by** the model of [leases that outlast their client's writes](../../decisions/short-cuts-for-names.md). No release has it.

**How it shows.** A client's write is under way when a lease reaches it, with a copy from before that write. It then sends a resolve, with the word that its lease may be spared.
The home applied that word to the earlier write too, and did not recall the lease. The client ran only the resolve on its copy, and read from it.

**The fix.** The word counts only for writes that arrive after it.

**The test** is `a_resolve_keeps_no_copy_that_lacks_an_earlier_write`, with the planted bug `lease-12-spare-for-an-earlier-write`.
