# A new mount missed a program whose lock had died with the old one

The old holder overwrote the next holder's bytes by path.

**Found by** a model that tried suspected losses on real processes.

**How it showed.** In three ways: the mount point was removed and made again, the new mount was on another directory behind a symlink, or the descriptor was inside a socket.

**Cause.** The list of locks lay only in the covered directory, and was named for it. And `/proc` shows no file for a descriptor in flight.

**Fix.** A second copy of the list lies in `/run`, or in `/dev/shm` for other users. A new mount heeds every dead mount of its volume. A list is locked while its mount lives, which tells dead from
live without the directory. For a socket, `/proc` does show how many descriptors wait in it. The fence stays while any do in the taker, its process group or the opener, and the dead mount is still in use.

**Cost.** One more `pwrite` for an owner's first lock and for its last unlock. A dead mount's holder now also stops a new mount of that volume on another directory.

**A mount that was running** now looks for dead mounts' lists once a second. It refuses the changes of a process that has a listed file open on the dead mount, unless that process has locked one of them again here.
That is no guess, but it misses helpers, and stores into mappings. While a dead mount with locks is still in use, each change costs a look at its caller's descriptors.
`a_lock_that_is_lost_with_its_mount_stops_its_program_on_a_mount_that_was_running` was expected to fail until then.

It also refuses the descendants of a lock's taker or opener, while that one has the file open, as under `flock --close`. A process that has the lock again frees its own descendants.
That costs each change a walk up its caller's ancestors, and stops a child that never counted on the lock. `a_lock_that_is_lost_with_its_mount_stops_a_helper_on_a_mount_that_was_running` was expected to fail until then.

**What stayed** was the known issue `holder-on-a-running-mount`, until [a machine's mounts shared one fate](../../decisions/one-fate.md).

| Tried or weighed | Why not |
|---|---|
| Cut off the mounts that are running, too | Several mounts on one machine stand for several machines in `sixfold dev`, and the next holder may be on one of them. It would be stopped by its own rival |
| Stop only the holder's processes there | [No guess at who works for a holder is right](../../decisions/lost-lock-is-a-crash.md) |
| Have a live mount publish until when its locks stand, for its neighbours to heed | Not built. A paused mount's jobs would be refused elsewhere although nobody has taken their locks, and every change would pay a look at `/proc` meanwhile |
| Keep the fence until nothing uses the dead mount | That covers every hidden descriptor, but one idle shell there would stop the new mount |
| Count descriptors in anybody's socket | Any daemon that parks one would stop the mount |
| Borrow each such socket and peek | It shows only the first message, and meddles with strangers' sockets |

**Tests.** `a_lock_that_is_lost_with_its_mount_stops_a_new_mount_on_any_directory` and `a_new_mount_waits_for_a_locked_file_that_is_inside_a_socket`.
