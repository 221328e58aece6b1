# A seal is an attribute that only rises, and it is laid from the top down

Status: current.

## The problem

The kernel is told to keep no name and no attribute, so each step of a path is two requests, and each `read` is one. A warm `import numpy` took five times as long as from a local disk,
and a warm `git status` seventy times. [Loans](no-loans.md) would cure that for every tree, and have gaps when a mount is paused. What never changes has no such gap.

## The options

| Question | Chosen | The other way, and why not |
|---|---|---|
| In which order? | From the top down. A directory is sealed, and then listed | From the leaves up, a sealed top would prove the whole tree sealed. But each directory's seal must then be conditional on its listing, and a sealed file could still be renamed in its open directory |
| What may a kernel keep? | Only what is *fixed*: sealed, with its one name in a sealed directory | Whatever is sealed. A file with two names can lose one while the seal is being laid, and its link count would be stale for good |
| Which node does a file get? | A snapshot's kind, with no references or page leases | Its usual node with long timeouts. That node's size, pages and voided replies have rules that all assume a timeout of zero |
| And a directory? | Its usual node | A new node. A shell that works in the tree would lose its path, and mounts beneath would be detached |
| How is a tree removed? | The top becomes *ending*, and its `GETATTR` gives `ESTALE` | Moving it to a hidden name. Kernels follow a move with all that they keep beneath it. Or no timeout for the top's own entries, which is one more request in every path |
| Who walks the tree? | The mount, for an `ioctl` | The command, with a credential of its own. Ordinary users have none, and symlinks cannot be opened |

The top's own attributes are never kept. That costs one request for each path, also a relative one. Without it `..` would be stale after a move that a paused mount had missed.

No time moves when an inode is sealed. Otherwise git would find every file changed, and could never write that into its index.

A mend must still be able to change a sealed directory, or a restored set would never be admitted. It acts under an identity that no program has, and so does the removal.

## What failed

The first design kept a flag for "sealed" and let the mount work out the rest from the parent. Two sealers and a remover then race: an outer tree is sealed while an inner one is being removed, and a kernel keeps the inner top for good.
With the rank stored in the inode, one leader decides that race.

[The figures](../experiments/everyday.md) are with those of the other changes.
