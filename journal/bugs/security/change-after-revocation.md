# A revoked credential's change was made after the command had returned

**Found by** a model that read the manual's exceptions, at e036ebb7.

**How it showed.** A write waited at its home for another client's lock. `credential revoke` returned meanwhile, and the write was made afterwards.

**Cause.** A home runs a forwarded change in its own name, and may start it for 2.4 s.

**Fix.** The command outwaits that, as a client does before it calls such a change failed. So does `volume replace`.
Dropping the calls of a closed session instead would not do: a server that the revocation has missed closes nothing.

**Cost.** Both commands take 3 s longer.

**Test.** `no_change_of_a_revoked_credential_is_made_after_the_command_has_returned`.
