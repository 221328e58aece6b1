# A server that was cut off served a revoked credential

**How it showed.** By reading, and then in tests. A running server that heard no peer went on handing out fragments, granting locks and applying entries for as long as the cut lasted, and so
to a credential that had been revoked meanwhile.

**The cause.** A server [waited for three peers](bug-revoked-caller-at-a-starting-server.md) only once, when it started.

**The fix.** What a server knows of revocations now lasts 20 s, and each answer from a peer renews that peer's part. A revocation reaches four servers, so of any two peers that vote one has it. A server
that hears fewer stops voting, and serves nobody, until it hears them again. It cannot do better, because an honest client that reaches it looks just like a thief.

**A relative.** After an upgrade, and until `sixfold volume show` has signed the description, a server believes a description only from three peers. A new disk with an old volume file could hear of a
revocation from two peers, ignore it, and still count their greetings. It now breaks off with such a peer until a third confirms the description, or a signed one comes. A false description thus cuts off only its sender.

**What no fix can reach.** Before the first signature there is nothing but servers' credentials to go by, so three stolen ones can fool a node that has only an unsigned file. Believing no unsigned description at all would instead stop
every mount that is given only `--server` at the upgrade.

**The cost.** Two servers that are cut off from the other four stop serving after 20 s, even for a mount that reaches all six and could lock for itself. A set that is split three and three goes on.

**The tests.** The server's `revocations` tests, and `a_server_counts_on_no_peer_whose_unsigned_revocations_it_cannot_confirm`.
