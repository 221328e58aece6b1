# The mount: a thin layer that lets the kernel assume nothing

Status: current.

FUSE, and its traps.

The kernel's FUSE layer is built for one machine. Each default that saves it a request is a way to give a stale or torn
answer when there are many. This entry lists the choices, and what was measured on Linux 6.18. The machine had 32 cores
and a load average of 35 to 100 from other work, so counts can be trusted and times only as ratios.

## The library

We had expected to patch `fuser`, or to speak the protocol ourselves, because version 0.18 could not interrupt a wait
for a lock or tell `flock` from `fcntl`. Reading 0.23 showed that it does both, and takes every init flag that we need.
Its 16 MiB buffer is never touched beyond the largest request: a mount that had served a few small calls was 7.2 MB
resident. So we wrote no protocol code. We use its plain trait and not its async one, since a reply can be moved into
a task on the client's own executor. A request that the cache can answer then never leaves the thread that read it.

## Requests for each call

Counted with `strace` on the reading thread, for a file two directories down, with every timeout at zero:

| Call | Requests |
|---|---|
| `write` or `read` on an open file | 1 |
| `fsync` | 0 |
| `stat` | 7: 3 lookups, 4 attributes |
| `open`, `write`, `close` | 10: those 7, and one each |
| the same with `O_RDWR` | 11, with a flush |
| the same with `O_TRUNC` | 11: the kernel still asks for `security.capability`, which is refused on the spot. The truncation has [since](../bugs/mount/sizes.md#turns) become a request of its own |

The walk is most of the cost, which is why directories are now lent to the kernel. That came after these counts.

**Set-id bits.** To stop the kernel asking about capabilities before writes, the file system must promise to drop
set-id bits itself. A `stat` before each write would have cost a hot file a round trip, and the mode seen at the
`open` misses a `chmod` from elsewhere. So the write carries a flag, and the holder drops the bits in the same record.

**Flush.** POSIX frees a process's `fcntl` locks at *any* close, and only a flush request reports that. But whether a
file gets flushes is fixed when it is opened, before anyone has locked it. Always asking costs every `close` a wait.
Never asking breaks the rule for databases. We ask when a file is opened `O_RDWR`, as databases do, or is locked from
this machine already. Other locks go with the open file, which errs only towards holding a lock too long.

The release of an open file comes *after* `close` returns. Reading the code for what that allows found a hole: a late
release could free a lock that the same owner was just taking through a new descriptor. A new lock now claims its owner
before it starts, and waits for releases that are under way. No test had shown this.

**Listings with attributes.** With zero timeouts the kernel throws those attributes away, so they looked useless. But
fetching them all at once fills the client's cache for the `stat` calls that follow one by one. On 2,044 files, from a
fresh mount, with the servers' data in memory, in three alternating runs:

| | with attributes | without |
|---|---|---|
| `ls -lR` | 1.23, 0.84, 1.45 s | 1.86, 1.78, 2.38 s |
| `find` | 0.14, 0.14, 0.19 s | 0.12, 0.12, 0.17 s |

## Losing a race to create

The kernel looks a name up, finds nothing, and asks to create it. If another machine wins, plain `O_CREAT` must open the
winner's file, but the kernel checks no permissions on a file that it believes to be new. `ESTALE` makes it start again
and check, but only once, and a lock file that comes and goes can lose twice. Checking in the mount needs the caller's
other groups, which a request does not carry. So the mount opens the file if the mode allows it whatever those groups
are, and answers `ESTALE` otherwise. Nine processes on three mounts, creating and removing one name, made 8,933 such
opens with no error.

## A directory that moved elsewhere

This was the one real bug, and none of our tests nor pjdfstest had met it. Machine A moves a directory that machine B
has seen. B's kernel, finding it under a new parent, must move its own entry, and only *tries* for the rename lock to
do so. If B's call is itself a rename, it holds that lock, and fails with `ESTALE` every time. With an unrelated rename
loop running on B, 62 of 200 plain `stat` calls failed too.

- Invalidating the old entry first takes the old parent's lock, which the same rename may hold.
- Pruning takes no lock, but needs a very new kernel, and spares a directory with anything cached beneath it.
- A new generation number makes the old inode fail with `EIO` for whoever is in it.
- A second node number for the same directory needs nothing from the kernel.

We chose the last, and 200 of 200 then passed. Its price is a table of the directories that the kernel remembers, and
that `getcwd` does not follow a move made by another machine.

## What direct I/O does not cover

We had assumed that `direct_io` covers every read. A probe from two mounts showed three that it does not. `sendfile`
goes through the page cache, and returned old bytes. Asynchronous reads and `copy_file_range` stop at the size that the
kernel last saw, without asking. The mount copies ranges itself, and has the kernel drop its pages whenever it sees a
new mtime, so all three are right after an `fstat`. The rest is stated in `docs/guarantees.md`.
