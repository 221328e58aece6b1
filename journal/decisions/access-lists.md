# POSIX access lists

Status: current.

## The problem

`setfacl` got `EOPNOTSUPP`. A folder could be shared by one group only, and each artist's umask decided who could change a new file.
A list must bind every machine as soon as it is set, as a `chmod` does, and may cost `lone` and `peak` a twentieth at most.

## Where a list is kept

| Option | Verdict |
|---|---|
| An item, like other extended attributes | A lookup in a busy directory runs on a lease of its stable part, which has no items. Each check would need a fetch or a lease of its own. Not built |
| In the inode's state | Chosen. Every lease on the mode carries the list, and `SetList` recalls, waits and pauses by the code of `chmod`. An inode without a list stores no byte more. One with a list carries it in each log entry, which is why it may name only 507 users and groups, as many as FUSE can read |

The owner's entry, the mask and the others' entry are the mode itself, so a `chmod` changes the mask without knowing it.

A create reads the directory's default list where it read its group, and the directory's vote checks that both still hold.
The umask now reaches the mount unapplied, since a default list replaces it.

## The kernel's part

The kernel checks before the leader does, so it must know the lists too, or it would refuse those whom they name.
It forgets its copy before each `GETATTR` of a check (`fuse_perm_getattr`), and then asks again unless the caller is the owner.
**So a check of anybody but the owner takes two requests where it took one,** with or without a list. We found no way to spare that:

| Idea | Why not |
|---|---|
| Give attributes a timeout | A check would be stale for that long on a mount that is paused |
| Leave the kernel ignorant of lists, and let the leader judge | It would refuse named users, and take the mask for the group's rights on a FIFO |
| Answer `ENOSYS` once | The kernel then asks for no extended attribute at all |
| Turn lists on only for volumes that have one | The terms are fixed at the mount, and the first `setfacl` must bind mounts that are running |

The second request is answered from the lease that the first has brought.

Two things about that request needed a cure:

- **`fgetxattr` is answered from the kernel's copy,** which nothing expires. A notice would not reach a paused mount. So the mount
  invalidates the node before it answers, and the kernel uses the list once without keeping it. That also voids replies with attributes,
  so it first waits for any refresh of the permissions.
- **The mode and the list are read at two moments.** With a list the kernel ignores the mode. But if the list goes in between, it takes
  the old mask for the group's rights, and `access` or a FIFO lets in a group that neither state lets in. So for a minute after such a change,
  a check is given the new mode as a list of three entries. A program's own `getxattr` looks the same, and must get `ENODATA`,
  so the mount tells them apart by `/proc`. A hidden caller gets the list, which says nothing false. Without this cure, 150 removals
  let three busy checkers in 115 times.

One gap was left, [and is closed](../bugs/security/replaced-access-list.md). Where the kernel's verdict stands in for a caller's hidden groups, the leader
compares only the mode, owner and group with what the kernel has seen. So such a call can pass by the list that stood when it began.

## Figures

Debug builds before and after, in turn, on four cores of a busy machine, with one set and two mounts. The counts are exact.
The times of `lone` and `peak` differed by a quarter or more between runs of one build, so they cannot show a twentieth.

| The kernel's requests for each operation, with the set-up | Before | After |
|---|---|---|
| `lone`, as root, who owns every directory | 6.56 | 6.56 |
| `peak --clients 4 --library 256`, as root | 16.83 | 16.88, none of them for a list |
| `lone`, as a user who owns all but the top directory | 6.68 | 7.15 |
| That `peak`, as that user | 16.82 | 18.05 |
| `stat` six names deep, as the owner | 13, in 193 µs | 13, in 197 µs |
| The same as another user | 13, in 144 µs | 19, in 208 µs |

By the last row a request for a list takes 11 µs. That makes 5 µs for each operation of the user's `lone`, whose median is 1.8 ms, and
13 µs of 3.3 ms in `peak`. But a program that does nothing but walk through other people's directories takes 44% longer.

## The tests

`posix/access_lists.rs` runs one script of random lists, umasks and users on a local disk and across two mounts, and compares every line.
The simulator changes lists while a lessee is paused, a home dies, or a create is half way.
