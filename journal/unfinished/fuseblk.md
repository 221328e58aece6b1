# Mounting as `fuseblk` ends `early-syncfs`

The kernel passes a `syncfs` on only to a `fuseblk` mount. [The patch](fuseblk.patch), against 8e8ed01c, gives each mount a loop device of one page,
and keeps `sixfold:VOLUME` as its source. Without a loop device it mounts as before.

**What worked.** `a_syncfs_on_roots_mount_waits_until_stores_are_saved` passed, and so did the nine tests in `lifetime.rs`.

**Why it has not landed.** It makes new waits, and [the fence](../decisions/fence.md) has since changed how a dead mount ends.

| On a paused mount | With the patch |
|---|---|
| `umount -l`, which the manual advises | Waits for the answer to `FUSE_DESTROY`, even after `SIGKILL` |
| `syncfs`, with nothing mapped | Waits. So would the whole machine's `sync` |
| `umount -f` | Returns |

**What is left to do.**

1. Have a dead mount's keeper answer `FUSE_DESTROY` and `FUSE_SYNCFS`, also when its own close is the mount's last.
2. Have `Mounted::wait` allow for a connection that ends only after `FUSE_DESTROY` is answered.
3. The type becomes `fuseblk.sixfold`. Add that to `PRUNEFS`, to the mount helper's `findmnt`, and to the changelog.
4. Leave it out where the kernel offers `FUSE_HAS_SYNCFS`, and run every test that pauses a mount.

**A second look** found no cure for the first row. The keeper cannot answer for a paused mount, since it would take other requests from it too.
So the patch would make `umount` and the machine's `sync` hang for everybody, to spare programs that trust `syncfs` with a mapping. Nothing more was built.
