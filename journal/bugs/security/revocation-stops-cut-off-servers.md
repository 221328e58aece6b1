# Servers that only mounts reached stopped serving after a revocation

Mounts now carry the signed description to servers that nobody else reaches.

**Found by** a model's independent attempt to break the code. It was part of the known issue `cut-off-servers`.

**How it showed.** Two servers were cut off from their peers and from the administrator, who revoked an unused credential. Five minutes later a mount that reached all six could not write.

**Cause.** A server that is cut off serves on its peers' signed word that they have no newer description. These peers had one. The mount had it too, but servers took descriptions only from servers and administrators, so that nobody else could keep them checking signatures.

**Fix.** Every node shows its signed description when a connection opens, and again when it learns a newer one. A server believes it for the authority's signature, as before.
It checks a signature only if the description claims to be newer. If that check fails, a client loses its connection, so each check in vain costs the client a TLS handshake.
A mount shows nothing that a server would refuse: no description without a good signature, and none that is too large for a read-only credential's frames.

A server that is cut off now also refuses a revoked credential as soon as any honest mount has told it.

**Cost.** A mount checks one signature and sends one description for each connection. No message is new.
A description that a [second copy of the administrator's folder](../../../docs/security.md#revoking) has signed can now spread through mounts too.

**Tests.** `a_server_that_only_mounts_reach_learns_of_a_revocation_from_them` fails without the fix. `a_running_client_carries_a_revocation_to_servers_that_hear_no_peer` follows a revocation through a client on real sockets.
`a_mount_shows_only_what_a_server_takes_and_is_refused_for_a_false_description` tries forged, edited and old descriptions.
A test of the old rule, that a server ignores even a signed description from a client, has become `a_caller_is_listened_to_about_the_volume_only_for_the_authoritys_signature`.
