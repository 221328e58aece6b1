# Three stolen credentials fool a node whose volume file is not signed

**Found by** whom was not recorded.

**How it shows.** Three callers with servers' credentials show such a node the same false description. It goes by those addresses and revocations, and then refuses the signed description, which lacks the false revocations. A server keeps the false one in its data folder.

**The cause.** A volume from before signatures has none until the administrator's next command. Until then a node believes what three servers agree on.

**Why no count of witnesses helps.** An old change is on four servers, and one of those may have lost its disk. So a node with an older file can be shown one description by three honest servers, while the other three slots say nothing. Three thieves
can stage just that for a node that reaches only them, and the node has no list of revocations to tell the two apart. Whatever it does is wrong in one of the cases.

Believing nothing unsigned ends the attack. But after an upgrade it stops every mount that is given only `--server`, which is how fstab names a volume, and leaves servers deaf to the revocations that were made before. That is worse than an attack which
needs three servers' keys, and which `sixfold volume show` ends for every node that has heard its result.

**The test.** `three_stolen_credentials_do_not_keep_a_node_with_an_unsigned_file_from_the_signed_description` is expected to fail.
