# Three stolen credentials fool a node whose volume file is not signed

Open: three stolen credentials fool a node whose volume file is not signed.

**Found by** whom was not recorded.

**How it shows.** Three callers with servers' credentials show such a node the same false description. It goes by those addresses and revocations, and then refuses the signed description, which lacks the false revocations. A server keeps the false one in its data folder.

**The cause.** A volume from before signatures has none until the administrator's next command. Until then a node believes what three servers agree on.

**Why no count of witnesses helps.** An old change is on four servers, and one of those may have lost its disk. So a node with an older file can be shown one description by three honest servers, while the other three slots say nothing. Three thieves
can stage just that for a node that reaches only them, and the node has no list of revocations to tell the two apart. Whatever it does is wrong in one of the cases.

**Two attempts.** Each was built, and each made the known issue's test pass.

| Attempt | What it broke |
|---|---|
| Believe nothing unsigned | A server with an older file stayed deaf to a revocation that three honest peers showed it, and three tests failed. By the same rule, no mount that is given only `--server` could start after an upgrade |
| Let any signed description replace an unsigned one | A description that a restored administrator's folder had signed undid a true revocation, as `a_signature_undoes_no_revocation_that_three_servers_have_shown` shows. The node is also still fooled until a signed one reaches it, which false addresses can prevent |

Both let a revoked credential back in, with no theft of a server's key. That is worse than an attack which needs three such keys, and which `sixfold volume show` ends for every node that has heard its result.

**The fix** is the first attempt, with what it lacked. Nothing unsigned is believed, and the rule of three is deleted. A server with an older file is not deaf, because it breaks off with every peer that shows further
unsigned revocations, even if its own file is signed. It then has too few peers to serve anybody. The administrator's command does not believe those servers either. It names them, and the operator, who can
tell a server from a thief, carries the file. The price is one command after an upgrade, before mounts can start with `--server`.

**The tests.** `three_stolen_credentials_do_not_keep_a_node_with_an_unsigned_file_from_the_signed_description`, and on real processes
`a_volume_from_before_signatures_keeps_its_revocations_and_hands_them_on_only_once_they_are_signed`.
