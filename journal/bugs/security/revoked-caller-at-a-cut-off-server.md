# A server that was cut off served a revoked credential

A server that was cut off from its peers, or had only unsigned news, served a revoked credential.

**Found by** reading the code, as what remained of the same bug [in a starting server](revoked-caller-at-a-starting-server.md). Who did that was not recorded.

**How it showed.** By reading, and then in tests. A running server that heard no peer went on handing out fragments, granting locks and applying entries for as long as the cut lasted, and so
to a credential that had been revoked meanwhile.

**The cause.** A server [waited for three peers](revoked-caller-at-a-starting-server.md) only once, when it started.

**The fix.** What a server knows of revocations now lasts 5 minutes, and each answer from a peer renews that peer's part. A revocation reaches four servers, so of any two peers that vote one has it. A server
that hears fewer stops voting, and serves nobody, until it hears them again. It cannot do better, because an honest client that reaches it looks just like a thief.

**A relative.** After an upgrade, and until `sixfold volume show` has signed the description, a server believes a description only from three peers. A new disk with an old volume file could hear of a
revocation from two peers, ignore it, and still count their greetings. It now breaks off with such a peer until a third confirms the description, or a signed one comes. A false description thus cuts off only its sender.

**The cost.** Two servers that are cut off from the other four stopped serving after that time, even for a mount that reaches all six and could lock for itself. So does a whole set whose servers all lose each other. One that is split three and three goes on.
The time was first 20 s. Thirteen kinds of outage and partition were then tried, each with all three modes of locking, and three of the partitions failed calls that used to succeed. Five minutes outlast the usual faults of a network.

That cost [has since gone](cut-off-server-stops-serving.md) wherever a mount reaches the peers.

**What was left** was the known issue `cut-off-servers`: a thief is served for those minutes, unless an honest mount [brings the news](revocation-stops-cut-off-servers.md).
A server that only the thief reaches sees the same whether or not there has been a revocation. So it can only stop after some time, and the command can only wait for that.

We built the server's half of that: a time of 8 s, and a roll call from the third second on. We also wrote a wait of 8 s for a `credential revoke` that has missed a server, but never compiled or ran it.
The known issue's test passed. So did the server's other tests, the simulator's tests of split sets, and its seeds that once failed.
But the thief was still served. We let a server stand still for 16 s, as if paused and cut off, and then gave it the pongs that had waited in its sockets. It counted them as news, and granted a lock, long after the command would have returned.
Pongs and greetings would have to count from when they were asked for. And the bound would still not hold for a server whose [clocks stand still](../../../docs/known-issues.md).

We did not keep the shorter time by itself either. Every server would lose its grants whenever its peers were silent for 8 s, in every volume, with or without a thief. That has not been through the simulator's whole batch of seeds, nor tried on real processes.

**The second fix** is that shorter time, with what it lacked. Only pongs and roll calls count, each from when its question was sent, so nothing that has waited in a socket is news.
`credential revoke` and `volume replace` wait 8.25 s if they have missed a server. The cost stands: a server loses its grants when neither its peers nor a mount's roll call have answered for 8 s.
`a_pong_is_news_of_revocations_only_as_of_its_ping` stages the pause, and `a_server_that_a_revocation_has_missed_serves_no_thief_once_the_command_has_returned` does so on real processes.

A description that is not signed is [another matter](unsigned-description.md).

**The tests.** The server's `revocations` tests, and `a_server_counts_on_no_peer_whose_unsigned_revocations_it_cannot_confirm`. `a_mount_creates_and_writes_although_no_home_can_for_minutes` in the simulator guards the time.
