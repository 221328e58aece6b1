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

## Files without a spare

A write lease from `F_SETLEASE` makes the spare's open fail, and the file then kept its page after `umount -f`. A keeper at its limit on descriptors did worse.
The kernel dropped further spares without a word, and the keeper could no longer open its will, so a merely paused mount kept its pages too. Each showed in a test, the latter two with a limit of 256.

| Option | |
|---|---|
| Fail a page-in that has no spare | Not built. `sendfile` and loads under a lease would fail with no fault anywhere |
| Wait for the lease to break | Not built. Its holder is the thread that waits, so that takes 45 s, with a page locked |
| Take the program's own descriptor | Not built. It would make the mount point busy, and a mapping may have none |
| **Kill those files' mappers after an abort** | Chosen. It needs no reason for the lack, and costs nothing until then |

Spares now take at most half of the keeper's descriptors. The price is `abort-kills-a-mapper`. After a mount's death it also strikes programs whose pages had been dropped in time, since the will does not say.

## A second look

Somebody who had not written this tried it as a user, on a machine with a load of 300. Each trial ran once.

| Trial | Result |
|---|---|
| A keeper that is stopped during a halt | The program stayed halted after its mount was back, for all of the 60 s that we waited. The mount now sends its keeper `SIGCONT` twice a second |
| A mount whose `/proc` is of another PID namespace | Nobody was halted, and 1,610 old pages stayed. Such a keeper now makes a `/proc` of its own, attached nowhere |
| A mapper that Landlock keeps the mount from tracing | We expected old pages, and saw none. We guess that this kernel shows `maps` to `CAP_SYS_ADMIN` in any case, and that an older one does not |
| Mappers that fork, run programs, start threads and exit all the time | Held. None ran during the halt, and each parent got its children's statuses |
| A chain of processes, each of which forks and exits after 2 or 20 ms | Held. But the keeper looks only every 50 ms, so a quicker chain may escape |
| A running mount whose packets are dropped, with stores in 2,048 pages | Held. No page was left when another machine's write returned after 6.9 s, and `msync` then gave `EIO` |
| The same with all servers paused | Held, and every store was saved. This is now a test |
| `umount`, `-l` and `-f`, with no mapping, a past one and a live one | Held. Both processes ended within 0.1 s of the last user. After `-f` with a live mapping that took 3 s |
| 3,000 mapped files | Held. The keeper went from 9 descriptors to 3,009 and back |
| Deleting 64 MiB that had been mapped | Held, with the room back in 7 s. The supplier keeps its last file open while any other has pages, which the servers do not hear of |
| Running a program just after writing it, 300 times, half of them through a mapping | No `ETXTBSY` |

## What is left

- If the keeper is killed or stopped while its mount is paused, programs go on with their old pages. The manual has that among the limits.
- `hidden-mapper-keeps-pages`. A program outside the mount's PID namespace is refused every page-in, but can load the pages that one inside has brought. The keeper can neither see it nor name it to the kernel.
  To abort the connection at every late sweep would drop those pages, but would lose the stores of ordinary programs, for a pause of 6 s. [It has since been fixed](unseen-mappers.md).
- `killed-keeper-hang` and `old-path-is-interrupted` have other causes, and stay.
