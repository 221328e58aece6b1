# A revocation missed one of a volume's first credentials

**Found by** a model's test of the operator's tools, on real processes, in 3 runs of 3.

**How it showed.** `client.pem` was moved to a machine. The name was issued again and then revoked, with success, and the first credential went on writing.

**Cause.** Only `credential issue` put credentials [on record](revoke-misses-a-reissued-credential.md), and only those whose files were still in the folder.

**Fix.** `volume create` records the first three, and `upgrade` all that the folder has.

**Cost.** Release 0.2.0 would now refuse every volume file of level 3 for an unknown field, and not for its level. So the record's lines begin with `#3`, which it takes for comments.

**Test.** `a_first_credential_is_revoked_although_its_file_has_been_moved_away`. It was not run without the fix, but repeats the script that showed the bug, which now passes too.
