# After `umount -f`, mappings keep their old bytes

**Found by** a model that checked real mounts against the promises. 0.2.0 has it too. This is the first, partial fix, which [spares](../../decisions/ways-to-pages.md) have replaced.

**How it shows.** A read-only mapping gives its old bytes 10 s after another machine has overwritten them. On a killed mount it gets `SIGBUS`.

**Cause.** `umount -f` aborts the connection first, and sends no request (`fuse_umount_begin`). The kernel takes no notification after that, and keeps its pages.

**Fix, for open files.** Every `mmap` empties a file's cache, with no request. So before it exits, the mount borrows a descriptor from each program that has one, and maps that once.
It costs a search of `/proc` after an abort that leaves pages, and nothing before.
At first the mount went on confirming notices meanwhile, since it took a drop that failed for done. Such a drop now waits for the search.

**What is left** is a mapping whose descriptor has been closed. These were reasoned through, and none was built:

| The idea | Why not |
|---|---|
| Have the keeper sweep once it sees the abort | Its notifications are refused, as we had [found earlier](../../decisions/fence.md#the-options) |
| Open or map each file again, which empties its cache | An `open` fails after the abort. A descriptor that is kept for the purpose makes every plain `umount` fail |
| Page out each process's mappings with `process_madvise` | That spares pages which two processes share, or which are locked in memory |
| Stay alive and keep others from changing those files | Their wait would have no end |

**Tests.** `no_page_of_an_open_file_outlasts_a_forced_unmount`, which was seen to fail without the fix, and `a_forced_unmount_leaves_no_page`.
