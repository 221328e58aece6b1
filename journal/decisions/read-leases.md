# Read leases

Status: current.

What a mount keeps under a lease, which parts are leased, and how a write finds its conflicts.

## The problem

With [homes](homes.md) alone, every step of every path would be a request, and a warm `stat` six names deep would cost thirteen round trips. The shared locks that homes replace had at
least cached what did not change. [The design](../../docs/design/read-leases.md) has the rules, and [read-leases-model](../experiments/read-leases-model.md) how they were checked. This entry is about the choices
that the rules leave open. The options that lost were reasoned about and not built, unless figures are given.

## What a mount keeps under a lease

| Option | Verdict |
|---|---|
| The answers to its requests | An answer depends on the caller's identity, and on the offset of a read. Each kind of operation would need a key, and a listing could not answer a lookup |
| **A copy of the inode, on which the mount runs the operation itself** | Chosen. The copy is the same cache that a lock holder has, so no operation has a second implementation. A directory that was read once answers every missing name |

A copy is limited to 128 KiB or 1,023 names. Beyond that the mount asks the home for another piece, or for large and sequential reads fetches fragments from the servers at the leased
version. So frames pass no home.

## Which parts

A lease on a whole inode is useless for a directory in which files come and go, and most paths of a render farm cross one.

| Option | Verdict |
|---|---|
| Only whole inodes | Every walk through a busy directory is two requests |
| The permissions, and the names in a fixed number of hash buckets | A bounded record at the home. But with a few hundred creates a second every bucket is always changing |
| **The permissions, and single names** | Chosen. A create recalls only those who have looked that very name up. A mount keeps at most 256 names of one directory |

This replaced the permission leases of [permits](permits.md), with their second lock for each directory and their count in the inode's state.

## When a write finds out what it conflicts with

| Option | Verdict |
|---|---|
| Run the write, compare the states before and after, and hold the log entry back until the recalls are over | No operation could forget to declare a part. But the write would have started, and could commit after the deadline at which its caller reports failure |
| **Each operation declares the parts that it may change, and does not start until their recalls are over** | Chosen. The deadline of a forwarded write still bounds when it can take effect |

## A lookup with attributes

The attributes are in another inode's log. A reply that carried both would have to be one read of two logs, and would be a new kind of request. Instead the home makes the second
call itself, sends the lease that results, and only then sends the first answer. The mount's next call finds the lease. If the second inode is locked by somebody else, the
answer waits for at most 50 ms, and the mount asks for itself.

## Three changes that came from counting requests

We logged every forwarded request in a run of `peak` with 200 mounts. There were 111,000, for 34,000 operations and the checks after them.

**A suspended lease waits for its renewal.** 8,400 requests were reads whose lease had only passed its deadline. Each asked for a renewal and was also forwarded, so the home sent the whole copy again.
Such a read now waits for the renewal, and is forwarded only if that takes over 50 ms.

**A listing fetches attributes only when they are wanted.** The mount used to fetch them for every `READDIRPLUS`, which the kernel sends for the first page of any listing. The 460 listings of that run wanted only
names, as a glob or a search for a module does, and each cold file still cost six grants. Now the first lookup of a listed entry fetches its page, and `READDIRPLUS` is gone.

**Opening a hot file asked the home three times,** in the `LOOKUP`, the `GETATTR` of the permission check, and the `OPEN`. Only the `GETATTR` asks now. The `LOOKUP` is answered under the lease on
the permissions, with the size that the kernel already has, and the `OPEN` uses the size that its own thread's `GETATTR` has just found. We did not answer the `GETATTR` from the lease too, although that would
make the open free: overlayfs copies a file up inside an `open`, and takes its length from such a request.

## What is not leased

Whatever another client has changed in the last second. A client's own changes do not count against it, or a program that writes a file and reads it back would send a request for each read.
