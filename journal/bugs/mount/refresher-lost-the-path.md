# A mount without privilege stopped following a file that had been renamed

**Found by** a model's independent attempt to break the code.

**How it showed.** A program had a file open on an ordinary user's mount, or on root's in a container. The file, or a directory above it, was renamed, or its name was not UTF-8. From then on the kernel took no smaller size and no new owner
from another machine. `sendfile` sent zeroes in 11 to 16 of 30 tries, `FIONREAD` stayed stale, the new owner got `EPERM`, and a hidden caller's `write` got `ESTALE` for good.

**Cause.** Only `CAP_DAC_READ_SEARCH` lets the refresher open a node by its handle. Without it, the refresher walked the path that is kept for the log, which is fixed at `open` and is not exact.
A read for the page cache then took "cannot look at the kernel's size" for "the size is not too large".

**Fix.** The refresher no longer uses that path.

- It finds a file in a hidden directory, in which each node has its number for a name (`quirks/attributes/by_number.rs`). No other thread can enter that directory. The kernel is made to discard the attributes in such a lookup, so the lookup waits for no page.
- It finds a directory by its present path, which the servers give.
- If neither leads to an open inode, as when the mount point is covered or after `umount -l`, it looks for a program's descriptor in `/proc`.
- A read that cannot see the kernel's size takes it to be too large. A `sendfile` then gets `EINTR`, and no zeroes.

**What is left.** If the mount's own user may not search the path, or the mount is off its mount point, only a descriptor that `/proc` shows to the mount will do. For a file that path is just the volume's root.

The search for a descriptor [has since gone](../../decisions/ways-to-pages.md).

**Cost.** Such a mount makes one lookup before it says that it is mounted. A node that was reached by its number stays in the kernel's cache until memory is needed.

**Tests.** `posix::unprivileged`.
