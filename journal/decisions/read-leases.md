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

## Read leases in detail

As of 01f28ed8.

A home gives its clients **read leases** on parts of an inode, each with a copy of that part. Until the lease is recalled or its deadline
passes, the client answers reads from the copy and sends no request. The other five servers know nothing of read leases.

| Part | What it covers | It is given when | It is recalled by |
|---|---|---|---|
| Whole | One version of the inode: attributes, names, extended attributes and data | No other client has changed the inode for a second | Every write |
| Stable | The type, mode, owner and group | The inode is changing, but those are not | `chmod`, `chown`, deletion |
| Item | One name in a directory, or its absence. It ends with the lease on the stable part | The directory is changing, but that name is not | An intent or a commit on that name |

So a lookup in a directory in which files come and go costs no request, and nor does the check of permissions when a hot file is opened. On a mount, a walk through such a
directory still costs one request, because the kernel asks for all of the directory's attributes in order to check its permissions.

With a lease on the whole inode, the home sends what the read needs: a small directory's entries, all of a file up to 128 KiB, or the stripes of
a small read. The client fetches larger and sequential reads straight from the servers, at the leased version. A read that has once found
the lease standing may finish at that version, which was the latest at a moment during the read. Ahead of its answer to a lookup, the home also
sends a lease on the file that the name leads to. And when a program looks up an entry that it has listed, one request brings leases on all the files of that page of the listing.
If `/proc` shows that the lookup is part of an `open` for reading, the lease on a small file brings its contents too. Once a program has read two files of a listed page, the mount reads the page's other small files ahead.
A lease on a directory that holds only another directory brings a lease on that one too.

**A write's answer brings a lease on what the write has changed:** the name, or else a file's attributes. So a client need not ask about its own changes. The lease is given by the same rules as any other,
and so not on a file or a name that others are changing too.

```
 reader                        home                              writer
   │ ── Forward(stat) ────────► │
   │ ◄─ Leased(copy, deadline) ─│
   │    stat, read, stat ...    │
   │ ── RenewReadLeases ──────► │   when half the time is left, and only if the leases are in use
   │ ◄─ Renewal(deadline) ──────│
   │                            │ ◄─ Forward(write) ───────────── │
   │ ◄─ RecallLease ────────────│
   │ ── ReturnLease ──────────► │   or the reader's deadline passes
   │                            │   the write runs, and is committed
   │                            │ ── Done ──────────────────────► │
```

All of one client's leases from one home share a **deadline**, which a **renewal** sets. Rules 1 to 8 are for safety, and
[a model](../../testing/model/src/read_leases.rs) checks them.

1. **A deadline never passes the home's own.** A renewal lasts until the fourth latest of the home's six session leases ends, less 3%, and the client
   counts it from when it asked. Those four servers, the four that granted the inode, and any writer's five have one in common. A renewal of fixed length could outlast a dead home's grants.
2. **A lease is given only under four unexpired grants, and brings a renewal.** That renewal replaces the client's deadline even if it is earlier.
   The old deadline may rest on a session of the home's that has since ended, and under which this inode was never locked.
3. **Leases, recalls and renewals travel on one connection, in order.** Otherwise a renewal could extend a lease whose recall is still on its way.
4. **A passed deadline suspends leases, and a renewal revives them. A new session ends them,** because recalls may have been lost with the old connection.
5. **Leases end with the lock term.** When an inode is left with fewer than four grants, its recalls go out before any renewal. Otherwise a writer could
   come and go while the home was away, and a renewal would revive the old copy.
6. **A recall is over when the client has answered it, or when every renewal sent before it has run out.** An answer carries its recall's serial, or a late answer would
   end a newer lease. A closed connection ends nothing, because the client may not know of it. No renewal outlasts a recall that the client has not answered, and a client that lets a recall run out gets no lease until it answers. So it delays the writers at one home only once.
   A mount keeps its answer back until the servers have a [reference](../../docs/design/notices.md) that it has just taken under the lease. So answers may come out of order, and none stands for another.
7. **A write does not start, and the home gives up no grant, until the recalls are over.** Nothing is leased while a write to it is waiting or in flight, or while an intent is on it, because
   an intent takes effect by a commit on another inode.
8. **A server frees a home's grant only on release, or when the lease of the session that got it ends.** A new session frees the old one's grants for any other client,
   but a home's readers still trust them.

The rest only bound delay:

9. **What another client has changed in the last second is not leased.** Otherwise every write to a hot file would wait for its readers. A client gives back its own
   conflicting leases just ahead of its write, which spares it the recall. Nor is anything leased for a second after another client has taken the lock from the home.
10. **A home's session lease lasts 600 ms, and is renewed every 100 ms.** So a dead home, or a dead or paused reader, holds a write up for about 0.65 s at most. Both times grow with a standing queue, but not with one late pong.
    A renewal runs from the request and not from the answer, or a client that died while its call waited would hold up one more write.
    A [transaction](../../docs/design/transactions.md) whose intent has waited 0.1 s has the leases on its remaining inodes recalled meanwhile. Otherwise each of its steps could wait that long in turn.
11. **A home advises no client to lock a directory whose stable part another has leased in the last 11 s, and is still renewing.** Every walk through it would take the lock straight back.
    A client asks for such a lease again after 10 s, so an older one is not in use.

A server that is told to stop has its home release the 4,096 locks that it has used last, each after the recall of its leases. So the next home need not wait for those. It waits 0.25 s at most, and what is left runs out as after a crash.

When a server comes back, the homes ask it for the grants that they lost, about a thousand a second each. Otherwise the third restart of a rolling upgrade would leave every inode with three grants, and end all leases at once.
Each server reports how many inodes its home has yet to ask about, and `sixfold heal` waits until none is left. While a home does not hear one of its peers, all its leased inodes count.
