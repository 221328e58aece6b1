# Holds: taking the kernels' locks before a truncation commits

Status: current. [The design](../../docs/design/truncations.md) has the rules.

## The problem

A kernel takes an append's position from its own size, under the inode's lock. The mount lowered that size inside the truncation's notice, after the commit was decided.
Appends that were already queued then got wrong positions. And the kernel's cut could wait for a page, that page for the leader, and the leader for the next notice.
[False sizes, refusals and timers](appends-wait.md) covered most such cases, and each made another bug.

A **hold** is the mount's own `chown`, left unanswered. On a toy file system, a model counted 1,795 wrong positions in 2,986 with holds taken after the commit,
and none in 2,840 with holds taken before. That toy had no rivals, pages or failures. [The model](../../testing/model/src/holds.rs) has them all, and a flaw for each rule.

## The options

| Question | Tried first | Why not | Built |
|---|---|---|---|
| What is a turn? | A hidden file lock | It lapses after 7 s, so a truncator that died would stop a log for that long | A counter in the attributes. It only fences the commit, so anybody may end it |
| | A note in the leader's memory, which costs no commit | Without a home, each look by another mount moves the lock and loses the note | |
| Who needs one? | Ask the servers before each truncation | A round trip for every `O_TRUNC` | The leader refuses a truncation unless it knows that its author is alone |
| | Ask the home's own server | They run on two threads, so a reference and the read behind it can swap places | |
| How does a kernel get the size? | In the answer to its hold | That answer waits for every locked page, and a read-only mount has no hold | By a refresh, as before. The hold ends with an error |
| What keeps a raise behind a cut? | The exclusive lease, for every answer that sets a size | A deadlock for holds, two commits for each `chmod`, and nothing for read-only mounts | The turn lasts until every cut is over |
| | The holds alone | An urgent truncation has none, and the model deadlocks | The leader refuses writes meanwhile |
| Does the leader queue those writes? | Yes | A write keeps its mount's page-ins back, and a cut may need one | It refuses them. The holds last until the turn ends, so that few are refused |
| Who takes a hold? | Mounts that could append | A reader's kernel takes no smaller size during a `chmod` or an `unlink` either | Every mount that has the file open and can write |

## What we got wrong

- The first model had no pages, and so no reason for the cutting phase.
- It said that a rival which has been counted as a hold may not fail. An outage must fail it.
- Below level 3 we let every cut begin at once, and deleted the serving from memory. A model then tried a volume that was not yet upgraded: 109 of 126 loads after a truncation and a write got `SIGBUS`.
- A write that the leader refuses loses its place, so urgent truncations starved it. To refuse it only once [let it pass the cuts](../bugs/mount/writes-passed-the-cuts.md).
- A `CREATE` with `O_TRUNC` that finds the file truncates it too. It got the leader's refusal as `EIO`.
- A barrier is a wait for the inode's lock, and so queues behind a hold. One of them had the mount void every reply after an `unlink`, the smaller size among them.
  A hold's arrival now ends whatever such a barrier would have.

## What it costs

- Nothing, if no other machine has used the file since its last change.
- Two round trips, if one has and has closed it.
- Otherwise two more commits and four rounds, and a thread on each other mount. If the truncation needs the exclusive lease, it takes that twice.
- Rivals go one at a time. A model had 20 mounts on overloaded cores rewrite one file, and the median `open` rose from 0.23 s to about 1 s. That is `rival-truncations-queue`.
- Calls that need the inode's lock, such as `fsync`, wait behind a hold and cannot be killed meanwhile.

## What is left

Four kinds of truncation commit without some kernel's hold. That is `cut-without-a-hold`.

**A truncation with stores.** A kernel writes nothing back while its truncation is unanswered (`fuse_set_nowrite`). So its lease cannot end, another machine's append cannot land,
and that machine's hold cannot arrive. The truncation goes ahead once a recall has dropped no page for 32 ms, at once if it has saved stores before, or after 0.16 s in which it may have had stores. An `mmap` writes those back
with its process's memory locked, and so can keep a write to any other file from ending. The misplaced append then takes its kernel's size too far, and
the cut that follows is covered by no turn.

| Cure | Why not |
|---|---|
| Let the append pass the lease | If the truncation then failed, a write-back of the last page would zero it |
| Order the append before the truncation, and drop its bytes | Right for that one, but it still takes the size up for those behind it |
| Fail the truncation, and let the stores out | `ftruncate` is not repeated, and databases make it with stores all the time |

**Rivals.** A kernel takes no smaller size while a truncation of its own is unanswered (`FUSE_I_SIZE_UNSTABLE`). Of two rivals, each would have to return after the other.
A size that was too large by a multiple of 4 GiB used to hide that from `FIONREAD`. A fault on the last page waits for the true size, so a rival that has one stops waiting for holds after 0.16 s too.

**A hold that may be in a circle.** The call ahead of a hold can be in a fault on any file, which sends no sign of the lock that it has. So a mount gives its hold up if a fault or the recall of its lease lasts 0.3 s,
or after 8 MiB of a long write. That and the waits above are timers which neither end a lease nor fail a call. To fail the truncation in their place would give a plain `ftruncate` an error for another machine's slow fault.
They cost a position, and never a byte: the notice of the truncation still waits for the kernel's size.

**Below level 3** there are no turns, and no false sizes either. A cut waits until its page-ins have their bytes, and its notice is confirmed meanwhile.

A cut that no turn covers can still meet `raise-behind-cut`. So the code that serves a page-in from memory stays, and so does the look at a thread's state in `/proc`. We had hoped to delete both.
