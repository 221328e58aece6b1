# Root's `dev up` obeyed another user's folder

Root's `dev up` followed links that any user had left in its folder.

**Found by** the independent review of 4a7cdd4.

**How it showed.** An ordinary user made `/var/tmp/sixfold-dev` first, with `server/0/pid` and `mnt/0` as symbolic links. Root's
`./quickstart` then overwrote the one target with a process id, and mounted the volume over the other.

**Cause.** Only the owner of `volume.toml` was checked, only if that file existed, and not for root.

**Fix.** `trust.rs` resolves the path one name at a time. Each folder and link must be root's or the user's, and no folder may be
open to others unless it is sticky. The cluster's folder and the folders in it must be the user's own, and closed to others. Nobody else
can change a path that has passed, so there is no race with its use. The folders above the program are exempt, since their owners could
replace the program: `sudo` in a user's checkout still works.

**Cost.** `sudo sixfold dev down` no longer stops a user's cluster. That user has to.

**Tests.** `tests/cluster/dev_folders.rs`.

**Tried against it.** `dev up` still works for root in `/var/tmp`, and for an ordinary user with a umask of 002 in `/tmp` and in a home folder. `sixfold server --data` and `volume create` had no such check.
That [has been mended since](root-trusts-a-named-folder.md), and `a_server_that_root_starts_by_hand_refuses_another_users_data_folder` guards it.
