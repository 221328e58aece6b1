# `credential revoke` succeeded, and the farm went on writing

**Found by** a model that tested the operator's tools, at e036ebb7.

**How it showed.** `farm` was revoked and issued again, and the administrator's folder was then restored from before both. `credential revoke farm` said "revoked already", and exited with 0.

**Cause.** Only the folder's file said which id a name has.

**The options.**

| Option | Verdict |
|---|---|
| Fail if the revocation was learnt from the servers | A backup from between the revocation and the new issue has learnt nothing. Not built |
| Derive each id from the authority's key, the name and a count | It needs no new format and no server. But a file that is moved away and issued anew would get the same id, and revoking the old one would stop the farm. Not built |
| Put names and ids in the signed description | Chosen |

**Fix.** From level 3 on, `credential issue` puts the new id on four servers of set 0 before it writes the file, along with the folder's older credentials.
`revoke` takes every id on record under the name, unless the folder has it under another, and so needs no file. `list` shows those that the folder lacks.
A credential that was revoked with no record cannot be vouched for, so revoking it again fails and says why.

**Cost.** About 30 bytes for each credential in the description, which every connection carries. A name can be issued *again* only while set 0 is up.
Before `sixfold upgrade`, a second `revoke` of one name exits with 1.

**What stays.** A name's first credential can be issued while no server runs, as before an installation. The command warns, and the next `issue` puts it on record.

**Tests.** `a_restored_folder_revokes_what_has_been_issued_since_its_backup`. `a_credential_whose_file_has_been_renamed_goes_by_its_new_name` guards against revoking too much.
