# Is it a real file system? What outside tools found

pjdfstest, fsx, git, SQLite and the rest.

Our own tests share our blind spots, so we ran other people's against `sixfold dev up` with 12 servers, on Linux 6.18.
The machine had 32 cores, one virtual disk, and a load average of 30 to 100 from other work. The times below show only
that things ended; they are not benchmarks. Runs marked † were made before directories were lent to the kernel.

| Run | Result |
|---|---|
| pjdfstest, whole, twice † and once after | 8,798 checks pass; see [conformance](#conformance-in-detail) |
| fsx 0.3.2, ten seeds at once on four mounts, 100,000 operations each | clean, in under 6 minutes |
| fsx, one run of 1,000,000 operations on a file of 256 KiB, with six servers keeping their data in memory | clean |
| fio †, four jobs of 128 MiB, `libaio`, random sizes of 512 B to 256 KiB, `crc32c` | verifies on the same mount and on another |
| `tar` † of `/usr/include`, 8,759 entries, then `diff -r` through another mount | equal |
| `rsync -aHX` † between two mounts, with hard links and attributes added, compared by checksum through two more | equal |
| `git` † add, commit, clone, gc and `fsck --full --strict` of that tree, across four mounts | clean |
| `cargo build` † of Sixfold on the volume, and its result run from another mount | works |
| SQLite †, 1,000 transactions from four mounts, while one server of each set was killed and healed, three times | all there; integrity check clean |

fsx ran all its operations, with mapped reads and writes at 36% of them, on files of up to 1 MiB.

None of these found a bug. They run on one machine at a time, or take turns. The bugs came from asking what the *kernel*
remembers when another machine changes something, and probing for that: see [mount.md](../decisions/mount.md).

## A false alarm

A single fsx run of a million operations got slower and slower, and we suspected that a file rewritten so often had
broken into too many extents. But the servers were nearly idle. This fsx never unmaps after a mapped read; it had 63,142
mappings of the file, near the kernel's limit, and spent its time searching them. We stopped it, and one like it, with
no mismatch so far. The million-operation run above used a copy of fsx with that one `munmap` added.

## Races between mounts

27 processes on three mounts made random changes to a small tree, replaced one file while reading it, and created and
removed one name. We counted error numbers. In 30 s, and in 60 s more while servers were killed, no call hung or gave
`ESTALE` or `EIO`, and the replaced file was never missing to `open`, `stat` or `chmod`. It was to `link`, which needs the
very file that it looked up to keep a name. `sixfold fsck` was clean after the second run.

Lending names to the kernel has a price here. The slowest call took 0.15 s before it, and 1.86 s after, on a busier
machine: a directory move waits out a loan of 0.6 s, and the kernel queues other renames behind it. A test that
exchanges two directories while others read showed worse, because a reader saw each directory in only one place and so
went on borrowing its name: 69 exchanges in 20 s. A directory whose name is reclaimed must now become familiar again,
which gave 263.

## A million names in one directory †

`crates/cluster/examples/large_directory.rs` filled one directory with 256 creates in flight, in 5 minutes 22 seconds.
Medians of 500 calls through the library, the lookups by a client with nothing cached:

| Entries | Create | Lookup |
|---|---|---|
| 1,000 | 2.96 ms | 0.67 ms |
| 10,000 | 2.95 ms | 0.68 ms |
| 100,000 | 2.73 ms | 0.59 ms |
| 1,000,000 | 7.29 ms | 0.75 ms |

The last create looked like a cost of size, but the machine's load had risen meanwhile. Alternating 400 calls between
that directory and a new one, through mounts, gave 8.54 against 8.10 ms for a create, and 0.61 against 0.47 ms for a
first `stat`. A listing took 8.4 s. While another mount made some 600 changes it took 14.8 s, and showed each of the
million names once. The listing mount then held 49 MB, and the one server that we looked at 157 MB.

## Can our own tests fail?

We broke the mount in seven ways at once: no second node for a moved directory, no second try at a lost create, the
kernel's offset for appends, set-id bits kept, no flushes, no hold on open files, and pages kept after a new mtime. The
test meant for each of them failed.

## Again on Linux 7.3, after the fixes to truncations, appends and pages

A hidden mount is one in a PID namespace of its own, which sees none of its callers. The load average was about 200.

| Run | Result |
|---|---|
| pjdfstest, whole, on an ordinary mount and on a hidden one | 8,798 checks pass on each |
| xfstests' fsx, 6,000 operations each with plain calls, `libaio` and `io_uring`, on three ordinary mounts and a hidden one at once | clean |
| xfstests' fsx, changed to make each operation on one file through any of three mounts, after an `fstat`; 4,000 operations each with plain calls, `libaio` and `io_uring` | clean. `posix/exerciser.rs` does the like in `./check` |
| fsstress, six processes in one tree through three mounts, one of them hidden, 1,000 operations each | ends, with no hang |
| `>`, `>>`, `cp`, `cp -al`, `mv`, `fallocate`, `truncate`, rsync, git, SQLite and fio, on files that a second mount was changing | [found a bug](../bugs/mount/plain-writes-refused.md), and pass with its fix |

## Conformance in detail

As of 01f28ed8.

[pjdfstest](https://github.com/pjd/pjdfstest) (commit `85a8aea`) passes in full: 238 scripts and 8,798 checks, as
root on Linux 6.18. Scripts for what only FreeBSD has skip themselves, as on any Linux file system. The suite
marks 28 checks as known to fail on Linux, and the same number of each kind fail on ext4:

| Checks | What POSIX says, and Linux does not do |
|---|---|
| 19 | `chown` with neither an owner nor a group need not move the `ctime` |
| 8 | `chown` drops the set-id bits of a directory too |
| 1 | `unlink` of a directory gives `EPERM`, not `EISDIR` |

[journal/experiments/posix.md](posix.md) has the runs of fsx, fio and real programs. Smaller versions of them are
part of `./check`, in `crates/sixfold/tests/cluster/posix`.
