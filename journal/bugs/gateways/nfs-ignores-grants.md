# NFS refuses what only an access list grants

**Found by** an independent check of 0.3.0. It is the other half of [the hole](nfs-ignores-access-lists.md).

**Cause.** Ganesha refuses by the mode, before the mount learns who is asking.

**Still open.** It takes a Ganesha that is built with lists, which we have not tried.

**Test.** `nfs_lets_in_whom_an_access_list_names` is expected to fail.
