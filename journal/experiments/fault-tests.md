# Fault tests with real processes

Real processes, and real machines.

The tests in `crates/sixfold/tests/cluster/faults` were written by a model that had not written the system. All figures
here are from one machine with 32 cores, shared with builds, at load averages of 60 to 170. They are rough.

## A history that is easy to check

The simulator searches for an order of calls that explains what was read. Real processes are too slow to find what that
search is good at, so these tests ask something simpler. Each row, name and run of log entries has one writer, who counts
its versions up. The order of the writes is then known, and a read is wrong if it is older than anything confirmed before it
began. The files are still fought over, since rows share stripes and all writers share the log.

Nothing in them sleeps for a fault to take effect. They wait until every program has made progress, so a slow machine takes
longer and checks the same. The 16 tests took 41 s with eight at once, and 230 s on two cores. Their first run found
[a real bug](../bugs/checks/bugs-found.md).

## Timed under faults

A separate black-box checker, which is not part of this project, ran its 16 scenarios on five busy mounts and two sets, with
one seed. No run broke a promise about data. Three broke its limit of 1 s for a call on a name with no fault present.

| Build | Runs | Over 1 s | Cause |
|---|---|---|---|
| c694e18 | 16 | none | |
| cfe98d8 | 16 | 1.21 s | Directory moves waiting for each other's loans. Fixed. |
| 55c0e59 | 16 | 4.26 s | Not proven. Plain writes were ten times slower in the same seconds, at a load average of 158. |
| 55c0e59, to look into that | 1 | 2.91 s; 1.26 s | A stall of the disk, which a bare `fdatasync` beside it also saw; loans again. Fixed. |
| 5c96ea2 | 16 | none | |

The slowest calls of the last build, from the start of a fault of 13 s until 5 s after its end, in one run each:

| Fault | On an open file | On a name |
|---|---|---|
| One server of each set killed | 0.25 s | 0.73 s |
| paused | 0.35 s | 1.01 s |
| cut off | 0.38 s | 0.95 s |
| A client killed, as the others saw it | 0.29 s | 1.86 s |
| paused | 0.17 s | 1.37 s |
| cut off | 0.28 s | 2.85 s |

Calls on names have no margin while a server is lost. One takes several locks, and may wait out a loan as well.

## Healing a 5 GB file

One run, on cfe98d8, with one set. The times include the 2 s for which a new server is silent.

| The server had missed | It copied | Healed after |
|---|---|---|
| one write of 100 bytes | 2,083 bytes | 2.3 s |
| everything: its disk was empty | 1.26 GB, which is its share | 58 s |

During the second, two mounts wrote at random places in that file, two appended to a log, and one created and renamed files.
The slowest of their 40,729 operations took 61 ms. Then two other servers were killed, and a mount that had never seen the
file read all of it correctly.

## The checks in detail

As of 01f28ed8.

`./check` runs all but the last column. The tests with real processes are in `crates/sixfold/tests/cluster`. Most of those
in `faults` record every call that three mounts make while the damage is done, and then check that history.

| | Real processes | `testing/model` | By hand |
|---|---|---|---|
| 1 | `faults::servers`, `faults::clients`, `appends` | `entries`, `forward` | [Real power cuts](power-cuts.md) |
| 2 | every load in `faults`; `posix::{races, moves, stale_copies, contents}` | `leases`, `read_leases`, `forward`, `names` | [One-way partitions, jumping clocks](power-cuts.md) |
| 3 | `faults::servers` | `entries` | [Two servers killed under bulk writes](../bugs/checks/bugs-found.md) |
| 4 | `faults::clients`, `faults::servers`: progress, but not its speed | `queue` | [Timed under faults](fault-tests.md) |
| 5 | `faults::healing`, `faults::full`, `disks` | `entries` | [Healing a 5 GB file](fault-tests.md) |

The simulator in `testing/sim` runs the production client and server through faults that real machines cannot be made to
have on demand, and checks all five for the library, though not for the mount. Its `farm` tests time promise 4 with 600 readers. [journal/bugs/checks/bugs-found.md](../bugs/checks/bugs-found.md) tells what the checks have caught.
