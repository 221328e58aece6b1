# Holds: taking the kernels' locks before a truncation commits

Status: current. The rules are modelled. They are built, with a fuller model, in [a patch that is not yet steady](../unfinished/holds.md).

## The problem

A kernel takes an append's position from its own size, under the inode's lock, and only a call that has that lock can lower the size. Today the mount
makes such a call after a truncation has committed, and against a timer. So appends that were already queued get wrong positions (`queued-appends`), and the
mount covers the gap with false sizes.

A **hold** is the mount's own `chown`, left unanswered. While it lasts, no append on that machine can begin. On a toy file system, a model counted 1,795
wrong positions in 2,986 with holds taken after the commit, and none in 2,840 with holds taken before. That toy had no rivals, leases or failures.

## The rules

[The model](../../testing/model/src/holds.rs) has three machines, appends, `chmod`, rival truncations, late wake-ups, failing calls and a turn that lapses.
With seven such events it holds in 2,081,898 states. Each rule's flaw is caught within four events.

| Rule | Without it |
|---|---|
| 1. A truncation takes a hidden file lock, its **turn,** and announces itself. The turn fences its commit | A hold ends with the turn, and an append starts from the old size |
| 2. A machine reports a hold only once it has arrived | An append ahead of it lands after the truncation |
| 3. A rival truncation counts as its machine's hold | Each waits for the other |
| 4. A rival that has been counted may not fail | An error sets no size, so its kernel keeps the old one |
| 5. The exclusive lease is taken only after every report | A queued append waits for the lease, and keeps its machine's hold out |
| 6. A hold is answered with the notice's size, without the lease | The lease waits behind the entry, which waits for the hold |
| 7. The notice is confirmed once the hold's thread has woken | A late wake-up undoes a later append's raise |
| 8. Any other answer that sets a size goes out under the lease, kept until its caller has woken | The same |
| 9. A hold whose truncation has gone ends with an error | The same |
| 10. The author of an extension raises its own kernel's size before the commit | Others are shown an append that `sendfile` there still misses |

## What the model changed

The first design had every answer that sets a size go out under the lease. For a hold that is a deadlock, hence rules 6 and 7. It did not say when
the lease is taken, or how a hold ends without a commit, hence 5 and 9. Today a truncation takes its lease first.

Rule 10 came from the first run, in five steps and with no truncation at all. It is a bug that real mounts show too: an append is seen and then missed.

## What is open

- Rule 4 cannot be kept as it stands. An outage must fail the call, and a `chmod` elsewhere can take its right away. The mount must then lower the size
  with a hold of its own, and an append that gets the lock first has a wrong position.
- The model has no pages. A raise and a cut both wait for a locked page, whose page-in waits for the leader. [The model of pages](../../testing/model/src/pages.rs)
  has those waits and lacks the inode's lock, so the two must be joined before anything is built.
- It has no opens during a turn, no read-only mounts, and no holder that falls silent.
