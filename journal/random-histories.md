# Random histories on real mounts

## The problem

Outside testing found wrong answers that all our checks had passed: two winners of one rename, stale names, permissions judged by an old
copy, a short `sendfile`, a lock that outlived its `close`, and a write by a machine that had lost its lock. Each got a fix and a test of its
own. A test of a recipe finds only that recipe, so we also wanted a check that is told none, written by somebody who wrote none of the fixes.
[docs/TESTING.md](../docs/TESTING.md#random-histories-on-real-mounts) says what it does.

## Why the checks missed it

- The simulator calls the client library. These faults lie between the kernel and the library: in what the kernel remembers, what it concludes
  without asking, and what it never sends.
- pjdfstest and fsx run one process on one mount, where the kernel's copy is always right.
- Our cluster tests race the calls that we had thought of. The claim race had a winner who kept the file, so the name never came back in time.
- Nothing mixed subjects. Several faults need a write in flight on the same machine while another machine changes a mode, a size or a link.

## The choices

| Question | Chosen | Why |
|---|---|---|
| Share the simulator's checker? | No | Its calls are one atomic step on handles. Here a call is a walk and then an operation, with a user and descriptors. Only the outline of the search is common |
| How to model a path walk | One step for each permission check and each name | One atomic step would reject what Linux does. A free choice of moments would accept a walk in the wrong order |
| How to keep that cheap | Each running call carries the set of points that it could have reached. Only changes branch | Most steps only look |
| What to append | Always the same byte | Distinct bytes make every order of concurrent appends a state of its own until a read tells them apart. The size still shows a lost or doubled append |
| How to shrink a witness | Drop only calls that change nothing | A history that lacks a change fails for that reason, and proves nothing |
| How to afford an 8 s pause | 48 trials share it | One trial gets one chance for each pause |

Two reductions came after one history of 170 calls took 15 s and 194,000 states: appends to one file are tried in one order only, and writes are not
interleaved with changes of names unless a running call sees both. No search has given up so far. Giving up counts as a failure.

## What it finds at 44b5a01

All runs shared 32 cores with other work, at load averages of 50 to 140, and made about 7 trials a second. The times are those of the first catch, with
the generator as it then was. We attributed each witness by reading it, and not by bisecting.

@@TABLE@@

It also found faults that nobody had listed:

- A live directory that one mount's kernel had marked dead after a race of renames, so that it listed as empty for good.
- `sendfile` returning zeros that nobody wrote, around a truncation.
- `open` with `O_CREAT` giving `ESTALE`.
- A failed `flock` conversion that kept its shared lock, where Linux drops it.
- `EPERM` for a file's new owner through a descriptor.

## What it found in the fixes

@@MAIN@@

## False alarms

On tmpfs the first version raised two kinds, both our own mistakes: an empty range for `F_GETLK`, which means "to the end", and `EDEADLK`, which the model
lacked. After that, 792 trials with 4.0 million calls raised none. ext4 cannot stand in, because it gives inode numbers out again.

Three more came from Sixfold:

- We took an open file's number from `statx` with `AT_STATX_DONT_SYNC`, so as not to refresh the kernel's copy. For a file with a second kernel node that gave the
  node's number. A process now makes one real `fstat` for each inode that is new to it.
- The model let a machine that had lost a lock refuse only writes and changes of attributes. The promise is that it cannot change the file, so the model now both
  allows and **demands** `EIO` from `link`, `unlink` and `rename` as well, demands it from `chmod` and `chown`, and allows it from an unlock.
- The new owner's `EPERM` is a wrong answer, but the kernel gives it without a request, and turning the kernel's checks off would give wrong grants instead.
  The model allows exactly that refusal, until the mount next fetches the file's attributes.

## Wrong guesses

- We expected an even draw of calls to do. Its first 284 trials found two of the nine faults. The rest needed copies of one process, reverses that let a call
  succeed again, a quiet start, background writers, and callers that go on after an error. These are general, but we chose them knowing the faults, so the
  test is less blind than it looks.
- Two busy threads delayed a niced caller by over 124 ms in only one call of a hundred. There are now six.

## What is weak

- Thirty seconds find only the common faults. The rare ones need minutes or hours by hand.
- A seed does not replay the timing.
- The call that a witness names is the first return that cannot be explained. The wrong answer may be an earlier one in the same witness.
- A lock or unlock that a long pause cuts short is modelled as whole or absent. A mount may stay fenced after it even so, which is safe, and which the model would
  report. That happened four times at 44b5a01, and not since.
