# `chown(-1, -1)` kept the set-id bits

**Found by** comparing the mount with a local disk.

**How it showed.** `chown : program` left mode 6755, where ext4 leaves 755.

**Cause.** The kernel leaves the bits to the mount, and asks for their removal only if the call names an owner or a group. Otherwise it sends a `SETATTR` with nothing in it.

**Fix.** Such a request now drops the bits of anything but a directory, if the caller owns the file or has `CAP_FOWNER`. The kernel checks nothing here, so without that condition anybody could strip a program of its bits.
Others succeed, and the bits stay. Linux gives them `EPERM`, but the kernel sends the same request before a write to such a file, which must not fail.

**Cost.** Such a `chown` recalls the leases on the file's permissions.

**Test.** `a_chown_that_names_nobody_drops_the_set_id_bits_but_not_for_a_stranger`.
