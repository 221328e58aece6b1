# `mount -t sixfold` succeeded without mounting what it was asked for

`mount -t sixfold` succeeded without mounting.

**Found by** a model's independent attempt to break the code.

**How it showed.** With any volume on the directory, a mount of another volume, or with another credential, exited with 0 and changed nothing. Writes went on through the old one.

**The cause.** The helper [returns early](../../decisions/mount-options.md) for the sake of `mount -a`, and compared only the kernel's four flags.

**The fix.** It also compares the source and all other options with the running mount's command line, and fails if they differ.

**The cost.** `mount -a` now complains of a volume that was mounted by hand with other arguments than those in fstab.

**The test** is `a_second_mount_succeeds_only_if_it_asks_for_what_is_there`.
