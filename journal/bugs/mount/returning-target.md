# A rename was refused for a target that came after its source had gone

**How it showed.** Between a rename's two lookups, another machine took the source away, and brought back a target that had a mount beneath it here. The kernel answered `EEXIST`, though the two names had never existed together.

**Cause.** In that race the mount denies the target, so that the kernel sends the rename. A denial detaches the mounts beneath the name, so a target in use was never denied.

**Fix.** A node's record has the ctime that lookups have found, and since when. If that is older than the lookup of the source, the target has stayed, and the refusal is right. Otherwise the lookup gets `ESTALE`, the kernel starts
the call again, and the source is missing. A second such race, or a kernel on which `ESTALE` would detach the mount, gives `EINTR`.

**Test.** `a_rename_is_not_refused_for_a_mount_point_that_came_back_after_its_source_had_gone`.
