# `backup close` deleted a rescued folder named `client`

**Found by** a model that tested the operator's tools on real processes at e036ebb7.

**How it showed.** A studio's folder `client` was copied out of the backup into its `--dir`, and was gone after `close`.

**Cause.** `cp` merged it with the folder that has the mount's log, and `close` removed its four folders whole.

**Fix.** It removes each file that `open` has made, and then only the folders that are empty. One subfolder for all of it would have moved the documented mount point.
Our first version took any number under `server` for a copy, and another model lost a rescued `server/2024/data` to that. `open` now lists its copies in its mark.

**Cost.** None.

**Test.** `closing_a_backup_spares_what_was_copied_out_under_its_own_folders_names`.
