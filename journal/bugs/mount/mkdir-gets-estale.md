# `mkdir` got `ESTALE` for a directory that another machine had moved

**Found by** a model's independent attempt to break the code, in a random history.

**How it showed.** Another machine moved a directory out of a parent in which this machine was making files. A `mkdir`, `symlink` or `mknod` of the new name then got `ESTALE` instead of `EEXIST`, about once in five calls.

**Cause.** A lookup asks the kernel to [move the directory's node](../../decisions/nodes.md#a-directory-in-two-places), which fails with `ESTALE` while the old parent is locked. We counted on the kernel to repeat the call. It does so
for the directories on the way, but not for the name that the call is to make (`filename_create`). That goes for `link` and for the `bind` of a socket too.

**Fix.** When a move is needed, the mount reads the call's new path from the caller's memory. The lookup of its last name gets an alias, which the next lookup displaces. The directories on the way are moved as before,
so that the call sees the mounts beneath them. If the kernel may have made the move already, and the name is in use, it keeps its node.

**What is left** is the known issue `mkdir-estale`. No request says what a lookup is for, so a caller that `/proc` hides can still get `ESTALE`. We considered giving every such caller an alias. Then no working directory and no mount
would follow a move, which is worse. The refresher cannot make the move first, because it would wait for the caller's own lookup.

**Cost.** Such a call no longer makes `getcwd` follow the move. The next other use of the path does.

**Test.** `a_call_that_makes_a_moved_directorys_name_is_told_that_it_exists`, and its twin with a hidden caller.
