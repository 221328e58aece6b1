# Servers that were cut off stopped serving honest mounts

Servers that had been cut off from their peers for 5 minutes refused a mount that reached all six.

**Found by** the author of the fix for [revoked callers at such servers](revoked-caller-at-a-cut-off-server.md), as its cost. It was half of the known issue `cut-off-servers`.

**How it showed.** Two servers lost their links to the other four. Five minutes later every change gave `EROFS`, although the mount reached all six.

**The cause.** A server that hears too few peers may have missed a revocation, and so stops. It could hear a peer only on a connection of its own.

**The fix.** From the fourth minute on, the server holds a roll call through its mounts, by the messages of a [signed relay](forged-relay.md). Each peer signs the version of its description, and whether it votes.
One whose description is no newer counts as heard, as of when the question was first asked. The question has a number that no mount can foresee, so a thief cannot collect answers ahead.
A thief gains nothing by carrying the roll call either, since the peers that know of its revocation refuse it, and have a newer description.

**The cost.** One more kind of question in wire version 18, which a server that hears its peers never asks. A server that starts still needs three peers of its own. One that had missed a change of the description stopped too, until [mounts carried that](revocation-stops-cut-off-servers.md).

**The tests.** `a_mount_that_reaches_all_six_writes_however_long_two_are_cut_off_from_the_rest` and `a_mount_writes_however_long_five_servers_have_heard_no_peer` fail without the roll call.
`a_server_that_is_cut_off_serves_on_the_signed_word_of_enough_peers_with_no_newer_description` has real keys, and tries too few answers, old ones and forged ones.
