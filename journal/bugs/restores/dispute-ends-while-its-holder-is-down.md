# A dispute is forgotten while its holder is down

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** After `status` had reported a dispute, the set restarted without the holder. The older version was served, and could be changed. Also, `fsck` said "Clean" while the file gave `EIO`.

**Cause.** Only the holder stores the dispute. Its peers and clients keep it in memory. A check reads files' states from the servers, and so meets no refusal.

**Fix.** Only for `fsck`, which now reports each disputed inode.

**Test.** `only_an_aside_that_is_marked_as_disputed_refuses_its_file_and_fails_a_check`, and `a_dispute_outlasts_a_restart_without_its_holder`, which went on failing as the known issue `forgotten-dispute`.

**The second fix.** Greetings carry a server's disputes. Each peer stores an empty aside for every one, and tells its own clients. It erases that once the holder has compared all its inodes and no longer lists this one,
or when an operator gives it up. Release 0.2.0 takes such an aside for an unfinished one, so it needs no level.
Clients no longer keep the list of a server that has gone. That had kept `heal --give-up` from ending a dispute while its holder was down.

**Cost.** A row on five stores for each dispute.

We saw that test fail first, and `a_dispute_can_be_given_up_while_its_holder_is_down` too. Two older tests had used this very bug to write past a dispute. They now give it up on the peers first, and demand the same.
A dispute still ends unasked if its holder comes back with an empty store, which has lost the disputed version.
