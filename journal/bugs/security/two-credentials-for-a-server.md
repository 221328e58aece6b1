# Two processes passed for one server

`volume replace` from a restored folder left the old server valid.

**Found by** the independent review of 4a7cdd4.

**How it showed.** Server 3 was replaced twice, and the administrator's folder was restored from a backup in between. The second machine came back and was let in, and the
third was taken for an old disk again and again.

**Cause.** `volume replace` revoked the credentials whose files it found. The description did not say which credential a server has.

**Fix.** `volume replace` and `volume add-set` name each new credential in the description, and nodes refuse that server's others. A credential carries the version that named it, and one that is younger
than a node's description is let in: otherwise servers that had missed a replacement would refuse the new server, which may be the only one that can tell them. `credential revoke server-N` revokes the
named credential, and `credential issue` no longer makes a server's.

A `volume replace` that is repeated still revokes the credential that it made, and now says so. We looked for a way to keep it, and there is none that is safe: a second machine of the same name that
has died or been stolen looks exactly like one that was never started. Revoking costs a second copy of a file, and keeping could leave a thief in. A new server that is running is never revoked.

**Cost.** A field in the volume file, and a label in such a certificate's name.

**Tests.** `a_restored_folder_revokes_a_servers_credential_that_it_never_had`, and `an_appointment_shuts_out_every_earlier_credential_and_no_later_one`.

**Tried against it.** A server was replaced with the program from before signatures, which names its credential in no description. After the upgrade, a folder from before that replacement ran
`credential revoke server-3`, said that the server was shut out, and left it serving. That command now also names the revoked credential as the server's only one, which displaces any other.
`a_restored_folder_revokes_a_servers_credential_that_no_description_names` shows it.
