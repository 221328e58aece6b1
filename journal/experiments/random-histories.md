# Random histories on real mounts

Random system calls on several real mounts, checked against a model.

## The problem

Outside testing found wrong answers that all our checks had passed: two winners of one rename, stale names, permissions judged by an old
copy, a short `sendfile`, a lock that outlived its `close`, and a write by a machine that had lost its lock. Each got a fix and a test of its
own. A test of a recipe finds only that recipe, so we also wanted a check that is told none, written by somebody who wrote none of the fixes.
[The last section](#random-histories-on-real-mounts-in-detail) says what it does.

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

One run of the final generator from seed 0 lasted 400 s, on 32 cores that other work had loaded to about 100. Of its 3,496 trials, with 4.4 million
calls, 74 failed. We told the faults apart by the failing call and by reading some of the witnesses, and not by bisecting.

| Fault | First caught | The witness |
|---|---|---|
| A former owner changes a file through a descriptor | 1 s | `fchown` succeeds for a user who no longer owns the file |
| A lock outlives a `close` | 16 s | `EAGAIN` after the holder has closed a descriptor that was not `O_RDWR` |
| A rename returns 0 and does nothing | 22 s | After a race of exchanges, the two names are the wrong way round |
| `open` is judged by an old mode | 145 s | It succeeds after another mount has already been refused. A false `EACCES` came at 400 s |
| `link` gives a false `ENOENT` | 156 s | The file had a name throughout, and the mount had just removed its other one |
| A machine that has lost a lock writes | 166 s, in the fourth long pause | An append succeeds while another mount holds the range. Three earlier runs took 16, 33 and 118 s |
| `sendfile` ends early | 240 s | Fewer bytes than had been appended before the `open` |
| Two programs on one mount both lock a directory | 382 s | With the draw narrowed by hand to `flock` and `rename`, 12 of 156 trials failed |
| A niced caller keeps a swapped directory's old name alive | **not caught** | Other runs caught two relatives: a directory's old mode after a `chmod` (173 s), and an old name after another mount had seen the rename (108 s) |

It also found faults that nobody had listed:

- A live directory that one mount's kernel had marked dead after a race of renames, so that it listed as empty for good.
- `sendfile` returning zeros that nobody wrote, around a truncation.
- `open` with `O_CREAT` giving `ESTALE`.
- A failed `flock` conversion that kept its shared lock, where Linux drops it.
- `EPERM` for a file's new owner through a descriptor.

## What it found in the fixes

While the faults were being fixed, it showed that the `flock` conversion, the `ESTALE` and the new owner's `EPERM` were still there. In about 6,000 trials on the
last three commits that we tried, up to 3fa8c5f, none of the nine faults came back. These three remained:

| Wrong answer | How often |
|---|---|
| `open` with `O_CREAT` gives `ESTALE` if it twice loses the race to create, to a symbolic link or to a file that the user may not open | 2 of 2,780 trials |
| `rmdir` gives `ESTALE` while other mounts swap that directory with one that is open here | 1 of 2,780 |
| Two holders of a shared `flock` convert at once, and both get `EAGAIN` | 1 of 840 |

1e9d770 mends the first and the third. The second stays, because the alternative is a live directory marked dead, and the model now allows it for a directory
that is open on the caller's mount while another mount renames. The test always creates with `O_NOFOLLOW`, so it never meets the `ESTALE` that remains for a symbolic link.

## False alarms

On tmpfs the first version raised two kinds, both our own mistakes: an empty range for `F_GETLK`, which means "to the end", and `EDEADLK`, which the model
lacked. After that, 1,652 trials with 8.5 million calls raised none. ext4 cannot stand in, because it gives inode numbers out again.

Three more changes to the test came from runs on Sixfold:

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

## Read leases

The ordinary rounds seldom hold a lease: they change things all the time, and a home leases only what has been still for a second. So leases have
[rounds of their own](#rounds-for-read-leases), with the same model and search. For large files, each byte of the model stands for 48 or 250 KiB of equal bytes.

We planted bugs by hand, one at a time, and ran the six rounds that `./check` runs. The table counts the trials that failed, in the first draft of the rounds and in the present ones.

| Planted bug | First draft, of 216 | Now, of 252 |
|---|---|---|
| A create or unlink recalls no lease on its name | 29 | 26 to 30 |
| A mount keeps a large file's old data under a new lease | 18 | 17 |
| A mount ignores its leases' deadline | 4 to 5 | 15 to 23 |
| A renewal lasts 2 s, whatever the home's own lease | 1 to 6 | 14 to 15 |
| A lease is given while a write waits | 1 to 2 | 1 |
| `chmod` recalls no lease on the stable part | 0 | 1 |
| A write does not wait for its recalls | 0 to 1 | 0 to 2 |
| A home gives up its grants without waiting for its recalls | 0 to 1 | 0 to 3 |
| A lease is given under an intent; leases outlive their session | 0 | Not tried again |

In the first draft only a sixth of the trials had the stopped server as their home. Now all do. A recall that was merely not awaited shows only if a waiting call
beats it when the mount wakes, which is rare. Six rounds of many brief pauses caught that five times, and six rounds of one brief pause once. To hold a recall back takes a broken link, which is the simulator's job.

Real processes in network namespaces, with links cut one way, gave no stale answer either, but showed three waits that were too long. `impaired_homes.rs` in the simulator has a test for each.

| The wait | Its cause | Afterwards |
|---|---|---|
| A lost reader held writes up for up to 2.3 s, if their home had been paused or cut off in the last 4 s | The late pongs lengthened the home's lease, and every renewal with it | A renewal grows only with a standing queue. We first tried to shrink the home's own lease again at the first quick pong. That changes what an overload does, and the one long lease that had been asked for still ran |
| Calls took up to 3.2 s if their home was cut off from two peers | The home recovered the inode on its four servers. The other two could not copy that recovery entry, so the next home could not write | Such a home declines instead. Calls take up to 1.2 s, because giving up on a second peer takes a second |
| Reads took 1.7 s when their home was paused, if their mount had just been cut off from another server | A read waited for a renewal for twice the latency, which that server's late pong had raised, even after the mount had given the home up | A read waits only for a home that is answering |

Two waits remain. A home that is lost within 4 s of a pause or partition of its own still has the longer lease, and keeps others out for up to 2 s. And in one
run of three, writes to two inodes still waited for the two cut-off servers to catch up, until the links came back. They began to wait 2 s after the cut, so we think
that a server's own recovery of an unsettled inode ran on four. A leader that reaches all six could end such a wait with a recovery of its own.

## What is weak

- Thirty seconds find only the common faults. The rare ones need minutes or hours by hand.
- A seed does not replay the timing.
- The call that a witness names is the first return that cannot be explained. The wrong answer may be an earlier one in the same witness.
- A lock or unlock that a long pause cuts short is modelled as whole or absent. A mount may stay fenced after it even so, which is safe, and which the model would
  report. Several `EIO`s at 44b5a01 looked like that, and none has since.

## Stores and copies were too rare

A count of the calls that had done their work found 13 to 30 mapped stores in a run of 30 s on a busy machine, and no copy at all: few trials drew one, and their files were too short. Runs now print those counts.
A second test has both in every trial, and made 278 stores and 229 copies. Asynchronous callers use `io_uring` as well as `io_submit`. Neither addition has found a bug.

## Random histories on real mounts in detail

As of 01f28ed8.

The simulator never runs the mount or the kernel. `crates/sixfold/tests/histories` does: it has real processes make random system calls on
three mounts, records each call with its start and end on one clock, and searches for an order of the calls that a local disk could
give. `./check` starts rounds for 30 s, and meanwhile runs six [rounds for read leases](#rounds-for-read-leases) on a second cluster. Other users and groups take part only if the test runs as root.

```sh
cargo test -p sixfold --test histories -- --nocapture                                  # as ./check does
HISTORIES_SECONDS=3600 HISTORIES_SEED=1000 cargo test -p sixfold --test histories several_mounts -- --nocapture
HISTORIES_SEED=28 HISTORIES_STEP=0 cargo test -p sixfold --test histories several_mounts -- --nocapture   # one seed, again and again
```

A third of the processes read and write through `io_submit` and `io_uring`. They append with `RWF_APPEND`, and some of their writes follow one that fails with `EFAULT`.

With `HISTORIES_CLUSTER=DIR` it uses a running `sixfold dev up --mounts 3 --dir DIR`, which may be of another version.

### What a seed draws

A seed is one round of 12 to 48 trials, which run at once in directories of their own. A trial enables a few kinds of call on two or three
names. Its 5 to 12 processes differ in mount, user and pace, keep descriptors open, and are sometimes stopped or run at nice 19 on a busy core.

- **Names:** `open` with `O_CREAT`, `O_EXCL` or `O_TRUNC`, `mkdir`, `symlink`, `link`, `unlink`, `rmdir`, `rename` with each flag, and
  `readdir`. Paths start at the top or at an open directory, which may have moved.
- **Attributes:** `stat`, `lstat`, `access`, `chmod` and `chown`, by path and by descriptor, with sticky directories and shared groups.
- **Bytes:** `pwrite`, appends, `ftruncate`, `pread`, `sendfile`, `copy_file_range`, and stores into a shared mapping. Few trials draw the last two, so a second test has them in every trial, and counts them.
- **Locks:** `flock`, `fcntl` and open file description locks, with and without waiting; `F_GETLK`; `close` and `fork`.

| Seed | The round |
|---|---|
| 4 more than a multiple of 24 | A mount is stopped for 8 s, so that it loses its file locks |
| 12 more than a multiple of 24 | A mount is stopped for 2.7 s, so that it loses its leases |
| 2 more than a multiple of 4 | Processes only read for 1.4 s, so that caches settle, and then the changes begin |
| Any other | 0.4 s of races, often with three more processes that keep writing. One such round in four stops a mount briefly |

At the end every descriptor is closed, and each mount reads the whole tree and checks that no lock is left.

### Rounds for read leases

```sh
HISTORIES_SECONDS=600 cargo test -p sixfold --test histories leases -- --nocapture
```

In these rounds nothing changes for 1.3 s, while readers on all three mounts repeat the same few calls and so get [read leases](../../docs/design/read-leases.md). Then a
fault begins, and the changes begin during it. Each of the 42 trials changes one thing: names and symbolic links, permissions, a small file, a file of up to 1,000 KiB, or an
extended attribute. In some, another process keeps the directories and the file busy throughout, so that only parts of them are leased.

Four of a trial's seven readers are **late callers**: each starts a call the moment that a change has returned. On a paused mount that call waits in the kernel,
behind the calls that began before the change, and meets the recall when the mount wakes.

| Seed, modulo 6 | The fault |
|---|---|
| 0, 4, 5 | A mount is stopped for over 2 s, for about 1 s, or for less than its leases last |
| 2 | A mount is stopped about fifty times, each time for under 60 ms |
| 1 | The home of every trial's top directory is stopped for about 1 s |
| 3 | That home is killed, and started again |

Each round prints from the nodes' metrics how many leases were given, used, renewed and recalled, and how many recalls ran out. The test fails if any of those stays at zero.
[The journal](#read-leases) says which planted bugs these rounds catch, and which they do not.

### What the model allows

Every call must take effect between its start and its end, and no call may fail for a reason that a local disk lacks. The model is looser
than that only where Linux is, or where [docs/guarantees.md](../../docs/guarantees.md) says that Sixfold is:

- A path is walked one name at a time. `open` checks permissions after its lookup, and `link`, `unlink` and `rename` check those of the
  named inode just before they act. A listing may show each name as of a different moment. A link count is not judged while a link comes or goes.
- If several errors apply at one moment, any of them will do.
- `sendfile` must see what was written before its `open`. Its length must be one that the file has had since. It may see a store on its own mount that is not yet committed.
- `sendfile` or a copy may get `EINTR` after another mount has truncated the file, but only beside a write or a change of attributes on its own mount, or after half a second.
- A copy reads and then writes. A store beyond the end of the file is dropped.
- Only after their mount has been paused for 0.5 s, or some call has taken that long, `fchmod` and `fchown` may give `EPERM` by an owner or group that the file has had since their mount last fetched its attributes. They may never succeed by one.
- Removing, replacing or opening a directory may give `ESTALE` if the mount has that directory open, and another mount moves or replaces that same directory during the call.
- A lock on a directory binds one mount. Other mounts may still meet a `flock` or an open file description lock just after its last `close`.
- After a mount has been stopped for 2 s, its open files that have no name may give `ESTALE`. After 5 s, its calls under way may fail with `EIO`, and are
  then whole or absent. Its locks may then be given to others, and from that moment it **must** fail to change the file until it has unlocked, unless the change began before the call that took the lock had returned.
  Until a lock that may be lost is unlocked or closed, any call on its mount may get `EIO`, and must then not happen.
  An `open` that finds its file and does not truncate is no change. For an asynchronous caller the excuse outlasts the `close`, because the kernel can keep its file a moment longer.
  A program that waits there may be handed a lock, keep others out until its mount's locks are lost, and still get `EINTR`.

`examples.rs` gives the checker wrong histories that it must reject, each beside a right one. The same rounds also run on tmpfs, to show that
the model raises no false alarm. There a lock keeps `stat`, reads and writes apart, because only Sixfold promises that they are atomic.

It does not cover faults of the network or of several servers, timestamps, mappings that outlast a call, set-id bits, `..`, or two threads of one process.

### When a trial fails

The test prints the seed, the first return that no order explains, the calls that bear on it, and the model's tree. Reads that the proof does
not need are left out. The whole history goes to a file in `target/tmp`. A seed decides the calls but not their timing, so a failure may
take many repeats to come back: the printed history is the evidence.
