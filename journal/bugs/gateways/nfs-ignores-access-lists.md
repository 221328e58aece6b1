# NFS let in whom an access list shuts out

**Found by** an independent check of 0.3.0. Bob read and overwrote two such files through versions 3 and 4, while a mount refused him.

**Cause.** Ganesha opens files as root, and judges by the mode, whose group bits are the list's mask. Debian builds it without the code for lists.

**Fix.** A mount with `gateway` shows root `Access::safe_mode`. Ganesha reads the mode for each call, so that also binds a file that it has open. Any other mount refuses `open_by_handle_at` for a right that the mode overstates, so a gateway that lacks the option fails closed. There a file that Ganesha has open stays usable after a list is set, and Ganesha's own `link` and `setattr` pass. [The options](../../decisions/gateways.md).

**Tests.** `nfs_gives_nobody_what_an_access_list_denies`, `nfs_fails_closed_on_a_mount_that_is_no_gateways`, `a_safe_mode_gives_nobody_more_than_the_list`.

**Cost.** Reasoned: on a gateway each `stat` by root also reads the permissions, usually under a lease. Elsewhere root's open of a file with such a list looks at its system call. [Grants stay unused](nfs-ignores-grants.md).
