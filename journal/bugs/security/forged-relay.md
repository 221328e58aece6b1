# A writer could forge the repair that it relayed

A writer could give any contents to a server whose repair it relayed.

**Found by** the author of [the relay](../healing/laggard-cut-off-from-a-source.md), who added it to what a writer is trusted with. A review of that weaker promise reopened it.

**How it showed.** A server that reached fewer than four peers took a version, its metadata and all its contents from the leader. A hostile one could give it anything, under a version that the other five had with other contents.
It could also make a current copy partial, by naming a version that never was.

**The cause.** The peers' answers crossed a client, and nothing proved who had given them.

**The fix.** Each peer signs its answer, with the inode and the question, by the key of its credential. The server checks the certificate against the volume's authority, the peer that it asked, and its newest list of revocations.
The offer no longer has a version or metadata. The server asks its peers for those too, and decides by the rule of an ordinary repair.

A leader can still stop half way, and leave the copy partial. But four peers have then shown that the copy was behind, and the next leader finishes the repair.

**The cost.** Two more messages in wire version 18. A relay takes one more round of questions, and each answer takes a signature, a certificate of about 400 bytes, and two checks. Nothing changes while servers reach each other.

**The tests.** `a_server_takes_nothing_from_a_relay_that_its_peers_have_not_signed` forges fragments, extents, items and metadata, and swaps true answers. All six cases fail without the check.
`a_signature_counts_only_from_the_named_server_and_only_until_that_is_revoked` has real keys, and `a_server_that_reaches_too_few_peers_catches_up_through_a_writer` real processes.
