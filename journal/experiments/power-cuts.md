# Power cuts, one-way partitions and jumping clocks

Real processes, and real machines.

Killing a process leaves its unsynced writes in the page cache, so no test on one machine can show that a sync is
missing. These runs used virtual machines whose power could be cut. No acknowledged write was lost in any of them,
and the set always came back with no help but starting the servers.

## The setting

Six servers of one set, each on its own machine with 2 cores. Two client machines with four mounts each, which kept
their power. Forty programs, five on each mount:

- appends to one log that all eight mounts share, and to a log of the mount's own;
- overwrites of 3,001-byte rows in a file that a machine's mounts share, and of 200,003-byte pieces of a mount's own
  file, each first read back through another mount and compared with what had been acknowledged;
- files of 5,000 bytes, each created, written and renamed.

Every outcome was recorded on the client machine. After each run a new mount read everything. Each acknowledged change
had to be there unless overwritten, each append once and in its writer's order, and no refused append.

A cut ends all programs without closing their connections, and drops what was not synced. It spares direct writes, and
most of the store's writes are direct, so at first the test was weaker than it looked. For the later cuts a preloaded
library refused `O_DIRECT`, which sends the store down its buffered path.

## The runs

| Faults | Acknowledged | Failed | Lost or wrong | Longest wait between acknowledgements |
|---|---|---|---|---|
| Each server's power cut in turn, for 3 s | 277,883 | 0 | 0 | under 1 s |
| All six cut 8 times, the last 4 buffered; one cut came 3 s after a restart | 185,242 | 3,484 | 0 | 11.1 s, for a cut of 8 s |
| All six cut 5 times for 2 s, buffered, on disks held to 1,500 operations a second | 121,421 | 0 | 0 | 5.4 s |
| Six one-way partitions, then five jumps of the clocks | 471,151 | 6,134 | 0 | 13.2 s, for a client cut off for 12 s |

The third run was on a159e19 with the fix for [reads from four servers](../bugs/checks/bugs-found.md), and the others on c694e18.
All were before connections were encrypted and before the kernel kept directories' names.

Writes went on about 2.5 to 3 s after the servers were started, of which 2 s is the lease that a new server waits out.
A call rides out 5 s without a quorum, and only the two cuts of 7 and 8 s outlasted that.

In the third run one cut came while a server was already down, and after another only five servers were started for
18 s. We expected some files to wait for the sixth, as the protocol allows. None did, but that is one try.

The partitions lost packets in one direction only: from a server, to a server, from a server to the other servers but
not to clients, to a client, from a client, and from two servers to a client. The client that was cut off got `EIO`,
or `EROFS` while it heard four servers. The other saw no error and no wait of a second. It shared only the hot log with
the first, so it never had to wait out a lease.

The clocks: one client a day forward, two days back and a day forward; the servers by up to five hours either way, and
back. Nobody saw an error or waited a second.

## Can this test fail?

With `fsync` and `fdatasync` also replaced by functions that do nothing, one cut of all six lost acknowledged files, and
the check stopped at the first. No server logged any damage: the set had gone back in time together, which nothing
inside it can detect.

## What it does not show

These disks never tear a block and never lie about a flush; the simulator tears writes. Any sync here saves all earlier
creates and renames, so a missing sync of a directory would go unseen. The client machines never lost power.

## The audit's cuts

By the time of [the audit](independent-checks.md), connections were encrypted, and bulk data went through the page cache before its sync. So the
reviewing model cut the power again: twelve servers on their own machines with 8 cores, and 42 mounts on ten others. The load was 20,800 small
writes and appends a second, thousands of renames, creates and removals, and streams of 1 MiB writes. Each block of a stream was read through another mount
before it was overwritten. At the end, two more servers of each set were killed, and a new mount read everything.

| Commit | Cuts | Calls | Streamed | Lost or wrong |
|---|---|---|---|---|
| 7ad0938 | One server, twice; each set in turn; all twelve, twice | 3,043,565 | 2,989 MiB | 0 |
| 5183b4a | All twelve 7 times, on disks held to 3,000 operations a second. One cut came 4 s after a restart, and one 5 s after a single server's | 2,107,360 | 15,612 MiB | 0 |
| 5183b4a | All twelve, once; no servers were killed at the end | 440,979 | | 0 |
| 613b91c | One server; one set; all twelve; one server, and 4 s later all twelve | 2,293,584 | 12,240 MiB | 0 |

No call failed in the second run, whose cuts lasted about a second. Two runs with a preloaded library show that the test bites. With no syncs
at all, one cut took the disks back to the run before, and nearly every check failed. With only the heap's syncs left out, cells failed their
checksums after one cut, reads of large files gave `EIO`, and the final reading failed. The third run above was meant to be that one, but the
library looked for the wrong file name and left every sync in place.

## Under renames, with the one transaction protocol

Somebody who had written none of the code recorded calls on 30 mounts, beside `bench rename` on 200 or 300, with 12 servers and 10 client machines. Nothing that had been acknowledged was lost, no answer was stale, torn or doubled, and `fsck` was clean.
With syncs stubbed out on one set, the same checker reported 852 lost appends.

| | 1c470c6 | 4b8e2bb |
|---|---|---|
| Recorded calls, and acknowledged changes | 1,047,819 and 240,038 | 429,777 and 97,014 |
| Power cuts of one server, a client machine, a set, and both sets | 4, 1, 2, 3 | 2, 1, 1, 1 |
| The slowest call with one server cut, partitioned or paused | 0.8 s | under 0.7 s |
| Renames a second under the single-server faults | 4,793 | 4,111 |

So neither run quite reached the 5,000 renames a second that we had aimed for. The second had other machines and more mounts. In it, five calls that began 2 to 4 s after a whole set's restart took from 1 to 3.2 s, and we do not know why.

## Under errands

Sixteen mounts moved files and directories from 32 programs, while twelve replaced one name and others raced for names, all as fast as they could. Each server had an ext4 of its own, which a cut shut down without its journal.
One run cut all twelve servers seven times, some with mounts or with a lost disk. The other cut one server of each set five times. A model wrote the loads and their checker before errands existed.

| | a4ad545f, release | Just after e8cd2ecb, debug |
|---|---|---|
| Recorded calls | 50,907 | 45,938 |
| Lost, stale, half done or failed without an excuse; findings of `fsck` | 0; 0 | 0; 0 |
| **Calls of over 1 s with one server cut,** and the slowest | **18, 1.40 s** | **19, 1.36 s** |

**So the promise of one second was missed in both.** The 32 cores had a load of 150 to 250 from other work, and the mounts made under 1,000 calls a second. That is the full rate of that machine, and far from the peak's.
Nearly all the slow calls span a cut, and come in twos or threes on one mount, whose moves queue for the kernel's one lock. We did not repeat this on a quiet machine.
