# Two credentials could end each other's sessions

**Found by** a model that read the manual's exceptions, at e036ebb7.

**How it showed.** A client's id begins with 16 bits of its credential's id, and a server checks no more. Those were random, so among 600 credentials two share them 94 times in 100.
Each holder can then use the other's ids, which ends its sessions, and they share their quotas.

**The options.**

| Option | Verdict |
|---|---|
| More bits from the credential | Too few random ones would be left. Receipts are kept for good, so a farm's ids must never repeat |
| Servers remember which credential has used an id | After a restart the thief can be first |
| The id is a hash of the credential and of a number in the hello | A search through 48 bits breaks it, and the quotas would still be shared |
| Never issue the same 16 bits twice | Chosen. The others were not built |

**Fix.** The authority avoids the bits of each good credential in its folder, or [on record](revoke-misses-a-reissued-credential.md). A volume can have 32,768.

**What stays.** A certificate cannot be changed once it is issued. `sixfold upgrade` and `credential list` name any pair from an earlier release, and one of the two must then be issued again.

**Test.** `no_credential_is_issued_with_the_client_ids_of_another`.
`no_credential_opens_a_session_under_the_id_of_anothers_client` shows what stays, and is expected to fail.
