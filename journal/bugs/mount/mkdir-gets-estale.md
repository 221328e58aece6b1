# `mkdir` got `ESTALE` for a directory that another machine had moved

**Found by** a model's independent attempt to break the code, in a random history.

**How it showed.** Another machine moved a directory out of a parent in which this machine was making files. A `mkdir`, `symlink` or `mknod` of the new name then got `ESTALE` instead of `EEXIST`, about once in five calls.

**Cause.** A lookup asks the kernel to [move the directory's node](../../decisions/nodes.md#a-directory-in-two-places), which fails with `ESTALE` while the old parent is locked. We counted on the kernel to repeat the call. It does so
for the directories on the way, but not for the name that the call is to make (`filename_create`). That goes for `link` and for the `bind` of a socket too.

**Fix.** When a move is needed, the mount reads the call's new path from the caller's memory. The lookup of its last name gets an alias, which the next lookup displaces. The directories on the way are moved as before,
so that the call sees the mounts beneath them. If the kernel may have made the move already, and the name is in use, it keeps its node.

**The second fix.** A caller that `/proc` hides could still get `ESTALE`. Now any call that makes a name, or cannot be seen, gets a *stand-in*: an alias that no other lookup is given.
For the last name that is enough for `EEXIST`. Any other use of the stand-in starts with a `GETATTR`, at which the refresher moves the real node and the call gets `ESTALE`, which the kernel does repeat.
The mount no longer reads paths from memory, nor guesses from `FORGET`s whether a move has failed.

**Cost.** Such a call no longer makes `getcwd` follow the move. The next other use of the path does.

**Test.** `a_call_that_makes_a_moved_directorys_name_is_told_that_it_exists`, and its twin with a hidden caller.
