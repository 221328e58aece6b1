# What the kernel may remember

Status: superseded by [no-loans](no-loans.md).

What the kernel may remember, and the gap that this leaves.

Loans have [since been removed](no-loans.md).

## The problem

With timeouts of zero, each component of a path costs two FUSE requests: a lookup, and a stat for the permission check.
Opening a hot file took so much longer than writing to it that reopening writers set the p99: 11 ms on `manifest`, against
4 to 6 ms with the file kept open.

## Options

**Invalidate names on recall.** This needs the kernel's lock on the directory, which a local caller may hold while it waits
for the client that sent the recall. It also races with a lookup that has been answered but not yet applied. Not built.

**Bump the kernel's epoch,** which drops all names at once without a lock. It would also unhash working directories and
detach whatever is mounted below. Not built.

**Lend names under the parent's lock, and wait the loan out on recall.** Simple, but every create in a quiet directory would
wait. Not built.

**A lock for each directory's name.** Chosen. It is an ordinary lock on an id that no inode has. Only a move or removal of
that directory asks for it, and waits for the loans that are really out. Attributes are lent under the inode's own lock,
because those can be called in at once and safely.

## What it gave

Commit 329b2c0 against its parent, in turn on a quiet 32-core virtual machine. The same commit lets a stat or lookup be
answered from before the records in flight, so the two gains are not told apart.

| | Before | After |
|---|---|---|
| `manifest` writes/s | 10,361; 11,155; 11,336 | 13,075; 14,547; 14,089 |
| `manifest` p99, ms | 11.1; 10.9; 11.5 | 7.6; 7.2; 7.2 |
| `log` p99, ms | 9.0; 8.5; 8.3 | 6.1; 6.0; 5.6 |
| `rename` a second | 1,349; 1,868; 1,875 | 2,258; 2,709; 2,807 |
| `lone` open, write, close, p50 ms | 1.33; 1.25; 1.29 | 1.07; 1.06; 1.10 |

Lending the attributes with the name as well, among other changes, later took `peak` from about 5 requests an operation to
about 3.

## What it costs

- Moving a directory that others are walking through waits for the loan. It was 0.6 s. The kernel runs one such move at a
  time on a mount, so two in a row broke the one-second promise; it is now 0.4 s, and a directory that has moved is not
  lent again for a while. Three in a row can still pass a second.
- **A call-in also voids an answer that is on its way,** and the kernel then checks permissions by an older one. So a directory's
  attributes are not lent for 0.1 s after the kernel is told of a new mode, owner or group.
- **A timeout is relative, and that leaves a gap.** If the mount is paused between reading its clock and answering the
  kernel, the timeout starts late. The mount notices straight afterwards and makes the kernel forget, but a call in those
  microseconds could use the old answer. The same goes for a caller that is not scheduled for over 0.1 s after its answer.
  We found no way to close this, so **files are never lent**: only a directory's name or attributes can be affected.
