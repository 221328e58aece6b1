# Workarounds that dropped live names

Workarounds that made the kernel drop live names and detach mounts, and what still rests on the order of its requests.

## The problem

The workarounds in [nodes](../../decisions/nodes.md) and [stale-copies](../../decisions/stale-copies.md) answered some lookups with an alias, or with `ENOENT`, to get a rare race right.
Outside testing then found that `mv` could unmount a container's scratch space, that a shell in a moved directory got `ESTALE`, and that `cp -al` made a running
program's path end in `(deleted)`. None of the three needed a fault.

They have one cause. With timeouts of zero, most lookups are the kernel checking a name that it already has (`fuse_dentry_revalidate`). Any answer but the same node
makes it call `d_invalidate`, which unhashes the name and detaches every mount beneath it, in every namespace. We had taken an alias for something private to one caller.

The rule now is that **a name which the kernel has keeps its node, unless another machine has moved something.** Where the kernel forces a choice, the order of harms
decides: a detached mount is worst, then two winners of one race, then a wrong error, and last a wrong path from `getcwd` or `/proc`.

We read `fs/fuse/dir.c`, `fs/namei.c` and `__d_unalias` in several versions of Linux 6, and ran only Linux 7.3. The counts below are single runs on a very busy machine.

## Renames that lose

`mv job done` begins with `RENAME_NOREPLACE`. If `job` had gone by the time `done` was looked up, we said that `done` was missing, so that the kernel would send the rename.

| Option | |
|---|---|
| Never hide a target | The loser of a claim gets `EEXIST` for its own source, in over half of all claims |
| Hide it only if nothing is mounted on the volume | Still false about a live directory, whose shells lose `getcwd` |
| **Hide it only if the kernel cannot have it under that name** | Chosen. A target that the kernel has was there before the call, so `EEXIST` is right unless it left and came back |

Reading the kernel showed two relatives.

- **A true `ENOENT` does the same harm.** `fuse_rename_common` then drops *both* names. A live target's path ended in `(deleted)` after 125 of 1,776 renames. If a name is still
  there, the mount now answers `ESTALE`, and the kernel's repeat finds the source missing by itself. We wrote the first test with a mount beneath the target, and it passed on the old code:
  Linux 7.3 spares such a name here, which none of the versions that we read does. The test now watches the path.
- **The alias for a false loop** replaced the node of a directory that had not moved, and detached its mounts every time.

In a repeat that loses again, and for a false loop, the choice is between a wrong error and a dropped name. Dropping is the lesser harm only if no mount lies beneath. No request
tells of mounts, so in those two cases the mount reads every namespace's `mountinfo`. It asks only whether anything is mounted on the volume, since paths differ between namespaces.

## Directories that move

The kernel does not say whether it has moved a node to its new parent. We took the move for failed unless the thread's next `GETATTR` was for that node. But `mkdir` and `touch` end
without one, so their next call got an alias, and lookups preferred that alias from then on.

- A call counts as a repeat only while `/proc` shows the same system call with the same arguments. Any request for the node confirms the move.
- The first node stays the one that lookups are offered. An alias that went to a `stat` or a rename is displaced by the next lookup, which harms nobody. It takes over only if its caller may keep it.

That left real failures. `__d_unalias` also tries for the *old parent's* lock, which any create there holds. If the directory is open, its alias cannot be opened, and the program sees `ESTALE`.
We moved an open directory 300 times beside one thread that created and removed a file in each parent:

| | `ESTALE` with a tight loop | With rests of 3 ms |
|---|---|---|
| Before | 175 | 120 |
| With the two rules above | 177 | 109 |
| **The refresher repeats the lookup until the move works, and the caller's next request waits for that** | 0 | 0 |

The median `open` then took 27 and 8 ms. These were not built:

| Option | Why not |
|---|---|
| No aliases for directories | A rename between two directories holds the lock itself, so it could never move a directory that another machine had moved |
| Let two nodes be open at once, unless `/proc/locks` shows a `flock` | Both can open first and lock later, which buys an error with two winners |
| Wait until no request has touched the old parent for a while | A thread takes the lock before it sends anything, so this only improves the odds |
| Run the refresher during the caller's own lookup | It would wait in `d_alloc_parallel` for that very lookup |

## Link counts

A `link`, an `unlink` or a rename over a file got a node of its own if the file had been seen under two names. That kept the kernel's count from reaching zero, and dropped the name
through which a program was running. Now the node stays, and if its count may be too low, the refresher's empty `chown` sets it before the lookup is answered. A `link` is checked again when it looks up
its new name, after its wait for the directory. If the two names are in different directories, the kernel could still [subtract one `unlink` twice](../names/link-refused-by-a-double-count.md).

A rename between two hard links also gave its target an alias, and `ln -f` makes such renames. The mount now confirms both names in one transaction, and then lets the kernel answer.

## Root in a container

Root with fewer than all capabilities was judged by the kernel's check alone, because overlayfs may lend it more than `/proc` shows. That verdict counts only if the kernel's copy of the permissions
is current, so any `chmod` elsewhere gave `EACCES`. Root is now judged by `/proc` like anybody, and the kernel's check is consulted only after a refusal.

## Replacing a dead mount

The new process unmounted the dead mount, connected to the servers, and then mounted. Our FUSE library opens the mount point, so it cannot mount on a dead one. Instead of writing the mount call a second time,
a thread mounts in a namespace of its own, and a copy of that mount goes in with `MOVE_MOUNT_BENEATH`. We have not run the branch for kernels before 6.5. `fusermount3` can do neither, so a user's mount keeps a short gap.

## What still rests on the order of requests

We set out to remove that dependence, and did not manage it. Without `default_permissions`:

| | Then |
|---|---|
| A lookup that follows a lookup is for a rename's target (`Context::source`) | Every step of a path looks like one. No rename is skipped, but a `stat` of one hard link after another costs a transaction, and a rename's *source* may be hidden as if it were the target. **This needs another sign** |
| The last `GETATTR` names a rename's other directory (`Context::other_dir`) | Every step of a path looks like a rename between directories, so no move is offered, and false loops are missed at the source |
| A repeat sends some request before it looks the moved name up again | Still true, except for a path of one name. That call gets an alias at once |

`/proc` shows that a thread is in a rename, but not which of its lookups this is, and a loop can make two renames with the same registers. The names are in the caller's memory, which we did not try reading.
A lookup that fails with `EACCES` drops the name too, so a stranger could detach mounts once the kernel no longer refuses first. [path-walk](../../experiments/path-walk.md#default_permissions-stays) has what happened when we tried.
