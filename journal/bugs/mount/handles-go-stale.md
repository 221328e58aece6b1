# Handles of live files gave `ESTALE`

**Found by** an independent check on real mounts.

**How it showed.** In an outage, or while a file lock was lost, NFS clients were told that live files were deleted. After a failed `rename` onto a file, its handle was stale on that mount, which then made handles that no other could open.

**Cause.** Linux turns every error of a handle's lookup but `ENOMEM` into `ESTALE`. And the made-up node for a rename's target took the inode's own number, so the true one got an alias.

**Fix.** Such a lookup fails with `ENOMEM` unless the file is really out of reach. A private node always gets an alias, and the inode's own number goes to the next lookup.

**Cost.** None.

**Tests.** `an_outage_does_not_make_a_handle_stale`, `a_private_node_leaves_the_inodes_own_number_to_the_next_lookup`.
