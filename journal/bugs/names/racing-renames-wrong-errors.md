# A racing rename got the wrong error

A rename that raced with another machine got `EEXIST` or `EINVAL` wrongly.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**Partly fixed.**

**How it showed.** A rename got `EEXIST` although its two names never existed together: the source went, and the target came back, between the kernel's two lookups. Another got `EINVAL` for a loop that another machine's move had undone.

**Cause.** The kernel refuses both by itself. To keep it from that, a lookup must deny the name that the kernel has, and the kernel then detaches the mounts beneath. So the mount never denied a known target, and
allowed the false loop whenever anything was mounted on the volume.

**Fix.** The mount now works out whether anything is mounted beneath that very name. It denies a target unless that is so, or the target is an open or working directory. The false loop is usually gone before the rename takes its locks,
since the kernel now [follows moves](../mount/moved-directory.md) for it. Otherwise, with a mount beneath, the call gets `EINTR`, and works when it is repeated.

**Cost.** A rename that has lost its source reads `/proc` for each process. If its target is a file that is open here, that file's path in `/proc` then ends in `(deleted)`.

**What is left.** A target that is in use still gives `EEXIST`. We tried `ESTALE`, so that the kernel would start again, and it detached the mount. `EINTR` keeps the name, but the mount cannot tell a target that came back from one that
never left. So every `mv` that loses a race for its source would get it, where `EEXIST` is right.

No answer is both right and harmless. `do_renameat2` refuses as soon as the target's lookup gives an inode, so only that lookup's answer can prevent it. `fuse_dentry_revalidate` turns `ENOENT` into "invalid", on which the kernel
drops the name and its mounts, and passes on only errors that the program then sees. The source's lookup cannot check both names at once, since it does not name the target.
A target that is open or worked in is [watched](../mount/moved-directory.md), so the kernel has usually followed it away before the call, and the name is free to be denied.

Callers outside the PID namespace all have one thread number, so nothing shows that a lookup of theirs is for a target.

**Tests.** In `posix::in_use`: `a_rename_is_not_refused_for_a_target_that_came_back_after_its_source_had_gone` and `a_rename_that_looks_like_a_loop_detaches_no_mount`.
`a_rename_is_not_refused_for_a_mount_point_that_came_back_after_its_source_had_gone` is expected to fail.
