# Checking permissions where the operation runs

Status: current.

Checking the caller where the operation runs, and keeping the kernel's copy current.

## The problem

Only the kernel checked permissions, against its own copy of the mode, owner and group. Outside testing showed two ways in which
that copy is old.

- **Nothing refreshes it.** `fchmod`, `fchown` and `futimens` go straight to `setattr_prepare`. A user whose file had been taken away on
  another machine could still make it 04777, every time.
- **The refresh is dropped.** Before an open the kernel asks for attributes, but `fuse_change_attributes` discards the answer if the inode's
  version has moved since it asked, and every finished write moves it. We ran eight writers on one mount and two on another, and
  changed the mode 600 times. Of 300 opens after `chmod 600`, 79 succeeded. Of 300 after `chmod 666`, 74 got `EACCES`.

## The holder checks

Every call and every relay now carries an `Identity`. `client/permission.rs` has the rules as pure functions, and `apply` calls them in
the step that makes the change. An access list or root squashing would go in that one module. The servers and the tools act as the superuser.

An `open` changes nothing, so the mount applies the rule to a `stat` that it makes for the purpose. On a hot file that is one more round
trip for each open. A readable open shares that `stat` with the check of the kernel's size.

### Transactions

Each inode checks what it alone knows ([the table](../../docs/design/transactions.md#permissions)). Two cases needed thought.

**The sticky bit** needs the directory's mode and the victim's owner. We could have put an intent on every renamed file, at a record for
each rename. Instead a sticky directory refuses a transaction that lacks the owner's check, and the client adds the check and tries
again. So only users in somebody else's sticky directory pay, with one refused attempt.

**A `chmod` must not overtake an intent.** Suppose that a rename has its intent on the source directory, root closes that directory and finds the
target empty, and then the rename commits. No order explains that.

| Option | Verdict |
|---|---|
| The `chmod` waits until the directory has no intents | A queue directory may never have such a moment. Not tried |
| Make the `chmod` at once, hide it until the earlier intents are resolved, and return only then | We built this first. Reading it again, we saw that a `chmod` whose wait fails, or whose client dies, has still been made, and can be overtaken |
| If there are intents, lay one that pauses new changes of names, and wait | Chosen. The pause is cleared away like any abandoned intent, and a quiet directory pays nothing |

### Groups and capabilities

A FUSE request has a user, a group and a thread, and no more.

| Caller | Source |
|---|---|
| Root with all its capabilities | `capget`, one system call |
| Anybody else, for a lookup, open, write or change of attributes | Nothing at first. The rules have three values, and fail as undetermined if the verdict depends on the rest. Then `/proc/TID/status` |
| The same, for a change of names | `/proc/TID/status` at once, since a refused transaction costs records |
| A caller with capabilities in a user namespace | Also its `uid_map` and `gid_map`. They count only for files whose ids are mapped |
| A caller outside the mount's PID namespace, one whose ids in `/proc` are not its request's (overlayfs), or [root whom its own capabilities do not let through](../bugs/mount/names-in-use.md#root-in-a-container) | The kernel's verdict, if its copy is known to equal the permissions that the operation meets. Otherwise the call is refused |

Trying with no groups first, and again only after a denial, would be wrong: mode 0606 denies a member what it grants to a stranger.
We cache nothing by thread, because a server such as Samba changes its groups between two calls. The thread cannot be gone or
reused while we look, since even a killed thread waits for a request that the mount has read (`request_wait_answer`).

The last row could simply have been refused. But then a mount in a container of its own would deny every right that comes from a
supplementary group.

## `default_permissions` stays

Without that option the kernel sends no `GETATTR` for each step of a path, and its copy can deny nothing. Permits and the reading of
`/proc/TID/syscall` could then go. But `fuse_permission` in `fs/fuse/dir.c` then returns 0 for everything except `access`, `chdir` and the execute bits
of a program. The kernel opens a FIFO, connects to a socket, and adds an inotify watch with no further request, and a lookup does not say what
it is for. So anybody could read a FIFO of mode 0600, on one machine and with no race. We found no way to close that, so the kernel goes on checking.

Its copy must then be current. When a lookup or a `GETATTR` finds other permissions than the kernel has, the answer waits while a thread of the mount
uses the file as a program would. The same experiment as above:

| | Wrong grants | Wrong denials | Median time of the two calls after a change |
|---|---|---|---|
| Before | 79 | 74 | 1.8 ms |
| The holder checks | 0 | 87 | 2.5 ms |
| And the thread forces one `statx` | 0 | 88 | 5.1 ms |
| And, if the copy is still old, it makes a `chown(-1, -1)` | 0 | 0 | 7.4 ms |

We had expected the `statx` to help. On a hot file it takes a round trip, and some write always ends meanwhile. It stays because it takes no lock,
and so serves a caller that holds the inode's lock itself. The answer to a `SETATTR` is never dropped (`fuse_do_setattr`), and the mount
answers its own without changing anything. Only the first calls after another machine's change pay for all this.

We did not give the kernel a fresh node at each change, which would split the page cache of a mapped file. Nor did we hold back the answers to
writes, for nothing tells us when a writer that has been answered wakes and moves the version.

- Root's mount finds the node with `open_by_handle_at`. Any other went by the path that it last saw, [which was not enough](../bugs/mount/refresher-lost-the-path.md).
- A thread that waits for its own mount cannot be killed, and would keep `/dev/fuse` open for ever. So it first gives up the mount's descriptors, which
  needs Linux 5.9. We killed a mount five times with such a request pending, and it was gone within 4.4 s each time.
- If the refresh fails, or takes over a second, the answer goes out anyway. The holder's check still stands.

## What the kernel leaves no way to mend

A file's *new* owner gets `EPERM` from `fchmod`, `fchown` or `futimens` on a descriptor from before the `chown`, until something refreshes the copy.
In `fs/fuse/dir.c`, `fuse_do_setattr` begins with `setattr_prepare` and returns its error, long before it builds a request. That function, in `fs/attr.c`, compares the
caller with `inode->i_uid` and `inode->i_gid`, and does not ask for attributes even if they have been invalidated. Only the lack of `default_permissions` skips
it, by setting `ATTR_FORCE`. So the mount would have to hear of the `chown` and refresh the copy before the `chown` returns, which takes a recallable lease on every open file. For the same reason
such an `fchmod` can lose its set-group-id bit after a `chgrp` elsewhere. Both err on the safe side. [That has since been built](../bugs/mount/new-owner-refused.md).

## The set-group-id bit

We kept the bit on a write whenever the group could not run the file, as Linux did before 6.2. Linux now keeps it only for a member of the group.
That rule needs the writer's groups, which is why it could not be written before. `fallocate` now drops the bits in its own record.

## Why the checks missed it

- pjdfstest runs on one mount, where the kernel's copy is always right, and it does not test the newer rule for the set-group-id bit.
- Our tests between mounts changed the mode of idle files and then used their paths. That is the one case in which the kernel refreshes its copy.
- The simulator had no users, because the client had no permissions.

The simulator now has users, and a reference with its own rules. It caught a missing check of the write bit at seed 3, and of the sticky bit at
seed 291. The random runs did **not** catch a `chmod` that overtakes a rename, in the 2,500 of them among the first 20,000 seeds. So a
scripted run pauses the renamer, and catches it at seed 219.
