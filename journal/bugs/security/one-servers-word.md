# One server's word stops a set

Open: a stolen server's credential can stop its set.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it shows.** A caller with a server's credential tells each peer that it remembers a later generation of that peer's store. All five take themselves for old, and the set stops until an operator salvages it. Nothing is overwritten.

**The cause.** That is also just what one right disk says to five that were restored from a backup, and it is the only thing that keeps those five from serving old data as new.

**Why it is open.** Believing only two accusers would turn that case from an outage into a wrong answer. The accused cannot check the claim against its own disk, because an old disk has no trace of what it lost. The claim would
have to carry the accused's own signature on each generation, which changes the superblock, and must outlive the replacement of a credential. That was not built, because the same credential could still
delete every file, evict every mount and hand out false data. Servers are [believed](../../../docs/security.md#what-is-not-defended).

**Signatures would not be enough.** The same credential can begin a false salvage, which rejects the stores just as well. If that were kept for administrators, a server would still be the home of its inodes. A home writes log entries on the
word of its clients, and no peer can check that a client asked. So a thief who acts as the home of the root directory can empty it, and its peers see just what an honest `rm -r` would show them. To keep a set of use against one server's
credential, every operation would need its client's signature, and every peer would have to run it again. That is a Byzantine protocol, and another design.

**The test.** `a_set_goes_on_once_a_server_that_has_called_all_stores_old_is_gone`, in the simulator, is expected to fail.
