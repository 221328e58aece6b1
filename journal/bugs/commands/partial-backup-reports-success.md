# `backup open` reported success for a backup that was not whole

**Found by** a model's check of the operator's tools.

**How it showed.** The command named files that could not be read, and exited with 0. A script that checks each night's backup took it for a good one.

**Cause.** The review of the tree only printed what it had found.

**Fix.** The command exits with 1 if it has named anything. The backup stays open.

**Cost.** A script that opens only the first sets of a volume must now allow for that status.

**Tests.** `open_telling`, in the tests of backups, demands success if and only if the backup is called whole. `a_backup_of_the_first_set_gives_its_own_files_and_errors_for_the_rest`
had expected success beside files that gave `EIO`. It now demands the failure, and the same bytes and errors as before.
