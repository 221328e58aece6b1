# A way to every node and page

Status: current. It supersedes the searches of `/proc` in [refresher-lost-the-path](../bugs/mount/refresher-lost-the-path.md) and [forced-unmount-keeps-old-pages](../bugs/mount/forced-unmount-keeps-old-pages.md).

The mount keeps its kernel right by reaching into it. Five known issues were places that it could not reach, and each had a test that showed it.
Where it had no way of its own, it searched every process for a descriptor to borrow, and found none for a library, a file inside a socket, or a bound folder.

## Nodes

The refresher opens a node by its handle, which takes some mount of the file system. The mount point can be covered or unmounted.

| Option | |
|---|---|
| Borrow a program's descriptor | What we had. A search of up to 10 s, which can find nothing |
| Keep a detached copy of the mount for good | `umount` would never end the mount's process, which cannot learn that its copy is the last |
| Keep a copy while any file is open | Our first plan. If the mount point goes while only a working directory or a bind is left, a later `open` has nothing to copy |
| **Mount the connection again when the mount point is of no use** | Chosen |

Since Linux 5.15, `fsopen("fuse")` with the descriptor of a live connection gives a new mount of its file system (`fuse_get_tree`). We had believed that a mount can only be made from a mount.
Nothing is held between refreshes, so unmounting is as it was. On a busy machine it took 0.04 to 0.14 ms to make one, and 0.7 to 0.8 ms to close it. It also waits for a running `sync`.
So the mount point is still tried first. The same call leads beneath other mounts where `open_tree` is denied, so that needs no refusal. A mount that may not make it is refused.

## Pages after an abort

After `umount -f` the kernel takes no notification and opens no file. Only an `mmap` of a descriptor from before drops pages. A descriptor on a private mount does not make the mount point busy, which we had overlooked.
So each file gets such a **spare** before its first page, until its last program lets go of it.

| Who holds the spares | |
|---|---|
| A thread of the mount | Not built. `umount -f` is mostly used on a mount that is stuck or dead |
| A socket's queue that both processes share | Not built. It outlives either, but descriptors in flight count against their user, so other programs of root would get `ETOOMANYREFS` |
| Nobody: kill the mappers | Not built. It costs nothing beforehand, but ends programs that would never have touched a page again |
| **The fd keeper** | Chosen. The mount sends them all again to a keeper that replaces a dead one |

**Cost.** The open runs beside the first page-in's read. In debug builds on a busy machine, with two runs of each, the median first fault of a small file took 1.2 and 1.3 ms where it had taken 0.8 ms, if no other file had pages.
Just after such a round, with the files' bytes at hand and other files mapped, it took 0.14 and 0.28 ms, against 0.05 and 0.06.

## Pages that cannot be dropped in time

A drop waits for each page's write-back, which a paused mount does not answer. So each page with stores keeps one of the keeper's 1,024 threads, and the rest stay mapped. No number of threads is enough.
What is left is to keep programs from running.

| Option | |
|---|---|
| Limit the writable pages | Databases map gigabytes |
| `SIGSTOP` and `SIGCONT` | Our first plan. A keeper that is killed leaves them stopped for good. A shell sees its job stop, and the `SIGCONT` wakes a job that its user had stopped |
| Halt every mapper whenever one drop is stuck | It would need no splitting of drops. But one store would then freeze a whole program, where now only the thread that touches the page waits |
| **`PTRACE_SEIZE`, if the sweep is late** | Chosen. The kernel ends the stop with the tracer, whatever kills that |

A sweep is late after 300 ms, of the 1.3 s that a lease has left. It is then no longer left to a mount that comes back, since that mount's own sweep would take time too.
A mount that runs, but is cut off, used to put its keeper off for ever. Now it does not while pages are left under a lease in doubt.

The keeper finds the mappers in `/proc`. A thread that waits for the mount can keep its process's `maps` from being read, so a process whose `maps` take 400 ms is halted until they come, although it may be a stranger.

**Cost.** A halted program's `epoll_wait` can return `EINTR`, as after any stop. A program that pauses its own mount can no longer resume it, which one of our tests did. One that has a tracer is killed.

## What is left

- If the keeper is killed while its mount is paused, the halted programs go on with their old pages. So do those of a mount whose `/proc` is of another PID namespace, or hides them.
- A file with a write lease from `F_SETLEASE` gets no spare until that lease is given up.
- `killed-keeper-hang` and `old-path-is-interrupted` have other causes, and stay.
