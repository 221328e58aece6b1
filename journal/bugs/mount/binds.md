# Binds that outlast their mount point, or their file's name

**Found by** a model that compared real mounts with a local disk, at a5b8f1ed. [The first is fixed](../../decisions/ways-to-pages.md), in another way than is proposed here. The second is open.

| Known issue | Cause, by reading | What to try |
|---|---|---|
| `bind-without-its-mount` | The refresher opens a node by its handle through a mount of the volume's top, or borrows a program's descriptor. Here it has neither | `open_by_handle_at` takes any mount of the file system. But opening a bound folder asks its set, which the top's open avoids |
| `bound-file-goes-stale` | Only an open file keeps its inode from being deleted, and the kernel reports no bind | Keep a removed file until the kernel forgets its node. That covers `O_PATH` too, but only for this machine's removals |

**Tests.** `posix::binds`.
