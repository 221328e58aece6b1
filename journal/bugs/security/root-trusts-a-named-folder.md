# Root obeyed folders that another user controlled

Root's commands obeyed folders and links that another user controlled.

**Found by** an attempt to break the fix for [the folder of `dev up`](dev-folder-of-another-user.md).

**How it showed.** Run by root, `sixfold server --data`, the `volume` and `credential` commands, `mount` and the inquiries all accepted a path through another user's folder. That user could
swap in links, and so have root write a store or mount a volume anywhere. They could also supply the authority's key, or read what root stored.

**The cause.** Only `sixfold dev` [checked its folder](dev-folder-of-another-user.md).

**The fix.** Every path that root is given goes through the same walk, in `crates/sixfold/src/trust.rs`. It looks at each name and link on the way, so nothing that passes can change before it is used.

- Missing folders are made one at a time during the walk, and then checked. Otherwise another user could make one first, in a sticky folder such as `/tmp`.
- A data folder and a folder of credentials are checked with all that they hold, since they may once have been open.
- A mount point may be another user's, if that user cannot replace it. The way to it may not.
- The top of a new tmpfs has the mode 1777. As a data folder it is closed, and not refused.
- Ubuntu lets the group `syslog` write to `/var/log`. So `mount.sixfold` opens its log once, and compares the open file with the name.

**The cost.** Root can no longer use a credential that lies in a user's home, mount below a user's folder, or start a server on the data of the package's user. The error names the folder.
Folders above the program itself are exempt, since their owner could replace it.

**The tests.** `no_command_of_roots_goes_by_a_path_that_another_user_controls` and `a_server_that_root_starts_by_hand_refuses_another_users_data_folder`, in the cluster tests, and `a_log_that_is_a_link_is_refused`.
Clusters also came up, went down and came up again under the umasks 000, 002 and 077. An ordinary user's commands worked, also in a user namespace, and so did a credential from a pipe.
