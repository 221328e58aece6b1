# A read-only bind could seal and remove a tree

**Found by** a review of the design, and shown by an independent check on real mounts.

**How it showed.** Through a bind with `ro`, or after `remount,ro`, an owner sealed and removed a tree, and root set a policy. Root set a quota even through a mount that was started with `--read-only`.

**Cause.** Linux does not guard an `ioctl` by the flags of its caller's mount, and the mount knew only the option with which it had started.

**Fix.** Both `ioctl`s pass `on_command`, which demands a [clearance](../../decisions/clearances.md) for any change. A removal needs one for the tree as well as for the directory above.

**What is left.** A read-only bind further down in a writable tree is looked for only by the command, in its own table of mounts. A program that sends the order itself passes that, if its user owns all of the tree.

**Cost.** One more request for each order, which no server sees. That is reasoned, and not measured.

**Tests.** `no_command_changes_the_volume_through_a_read_only_mount_point`.
