# Every promise, checked before and after the fixes

Each promise's verdict on real processes under faults, before and after the fixes of the bugs below.

An independent checker, which is not part of this repository, lists what the documents promised at 4a7cdd4. In 75 scenarios it runs every node as a process, fails nodes under load,
records what programs send and get back, and judges that record. The number beside "held" counts the scenarios that test the promise.

The first two runs shared 32 cores with builds and other tests, at load averages of 50 to 140, and the second used the `dev` profile. So their rows W, which limit time, are pessimistic. The last two had the machine nearly to themselves.

| | Promise | 4a7cdd4, seed 135200 | 93ebbee, seed 463574 | ea3d38f, seed 503247 | f163b65, seed 671710 |
|---|---|---|---|---|---|
| D1 | Nothing acknowledged is lost, also with any one server and its disk | held (66) | held (66) | held (65) | held (65) |
| D2 | What is acknowledged is synced on five disks, with or without `O_SYNC`: it outlives a power cut of all six | held (6) | held (6) | held (6) | held (6) |
| D3 | A change refused with `EROFS` or `ENOSPC` did not happen | held (20) | held (20) | held (20) | held (20) |
| D4 | An unacknowledged change is whole or absent, and stays as first seen | held (15) | held (15) | held (15) | held (14) |
| D5 | After any failure, starting the servers is enough, and `fsck` finds nothing | held (50) | held (50) | held (49) | held (49) |
| D6 | Stores into a shared mapping count from `msync`, `fsync` or `munmap` | held (1) | held (1) | held (1) | held (1) |
| D7 | A folder that is foreign, newer or too old is refused and left alone; an older format is migrated | held (1) | held (1) | held (1) | held (1) |
| D8 | A failed write or sync stops the server unacknowledged; only bytes found wrong set a store aside | see below | see below | see below | see below |
| C1 | Each file is linearizable: a read sees every write that has returned, on any machine | **broken** | held (59) | held (59) | held (59) |
| C2 | So does a `stat`: size and times | held (26) | held (26) | held (26) | held (26) |
| C3 | No reader sees a write in part, and no stale fragment is decoded as current | **broken** | held (60) | held (60) | held (60) |
| C4 | An append lands once, whole, at the end | held (26) | held (26) | held (26) | held (26) |
| C5 | A cached copy is never stale: contents, sizes, names, missing names, listings, permissions, attributes | held (4) | held (4) | held (3) | held (3) |
| C6 | `mmap`, `sendfile`, `lseek` and `copy_file_range` see what was written | held (2) | held (2) | held (2) | held (2) |
| C7 | Killing, pausing, cutting off or restarting a node never costs a right answer | **broken** | held (59) | held (58) | held (58) |
| C8 | Wall clocks do not matter | held (1) | held (1) | held (1) | held (1) |
| C9 | Every `--locking` mode keeps every promise | held (6) | held (6) | held (6) | held (6) |
| N1 | Changes of names are atomic and linearizable; moves make no loop, copy or orphan | held (52) | held (52) | held (52) | held (52) |
| N2 | No false `ENOENT`; a name that is being replaced is never missing or stale | held (57) | held (57) | held (56) | held (56) |
| N3 | `O_EXCL`, `RENAME_NOREPLACE` and a race to rename or remove one name have one winner | held (47) | held (47) | held (47) | held (47) |
| N4 | A listing shows exactly once each name that is there throughout | held (30) | held (30) | held (30) | held (30) |
| N5 | An open file outlives its names | held (21) | held (21) | held (21) | held (21) |
| N6 | Permissions are Linux's, and a `chmod` or `chown` that has returned binds every machine | held (2) | held (2) | held (2) | held (2) |
| N7 | A working directory that is moved goes on working; mounts beneath it stay | held (2) | held (2) | held (2) | held (2) |
| N8 | The rest of POSIX holds (pjdfstest); inode numbers are never reused; what is unsupported fails | see below | see below | see below | see below |
| F1 | File locks exclude across machines, and a live holder keeps its lock | held (21) | held (21) | held (21) | held (21) |
| F2 | A machine that has lost a file lock cannot change the file | held (1) | held (1) | held (1) | held (1) |
| F3 | A silent machine's file lock, or one whose unlock fails, is free within 10 s | held (21) | held (21) | held (21) | held (21) |
| F4 | Waiters for a file lock are served in order, also across a lost server | see below | see below | see below | see below |
| A1 | With one server of six down, everything works | held (7) | held (7) | held (7) | held (7) |
| A2 | With fewer than five servers, changes are refused | held (5) | held (5) | held (6) | held (6) |
| A3 | Reads succeed while four servers agree on a version, also from a cold mount | held (51) | held (51) | held (50) | held (50) |
| A4 | With two down, reading works, also of a file that was being written | held (4) | held (4) | held (4) | held (4) |
| A5 | With three down, calls fail: never wrong bytes, a false `ENOENT` or a hang | **broken** | held (3) | held (3) | held (3) |
| A6 | Calls ride out a restart or an outage of under 5 s | held (4) | held (4) | held (4) | held (4) |
| A7 | With only five back after a power cut, everything works | **broken** | held (1) | held (1) | held (1) |
| A8 | No deadlock, no hang, and no error while five servers are in reach; after repairs all works | held (74) | held (74) | held (73) | held (73) |
| A9 | A server that limps, or a partial partition that leaves five, fails no call | held (13) | held (13) | held (13) | held (13) |
| A10 | No node dies or panics unprovoked | held (58) | held (58) | held (57) | held (57) |
| A11 | An overload makes calls wait, and does not fail them | see below | see below | see below | see below |
| A12 | A full disk gives `ENOSPC`; reading and deleting work, and the space comes back | held (1) | held (1) | held (1) | held (1) |
| W1 | A contended file's lock comes within 1 s | held (27) | held (27) | held (27) | held (27) |
| W2 | So does a contended directory's | held (27) | **broken** | held (27) | held (27) |
| W3 | Nobody starves: clients that keep asking take equal turns | held (6) | held (6) | held (6) | held (6) |
| W4 | The 1 s also holds while one server is down, restarting or healing | **broken** | **broken** | held (4) | held (4) |
| W5 | It also holds for a file while a server limps, since its holder is neither dead nor cut off | **broken** | **broken** | held (13) | held (13) |
| W6 | And for a directory | **broken** | **broken** | **broken** | held (13) |
| W7 | A dead, paused or cut-off holder's lock expires within 10 s | held (8) | held (8) | held (8) | held (8) |
| W8 | In fact within about two | held (2) | held (2) | held (2) | held (2) |
| W9 | A machine that has only been reading holds nobody up for a second | held (1) | held (1) | held (1) | held (1) |
| W10 | After an outage the 1 s holds again; a restarted set serves after 2 s | **broken** | held (9) | held (8) | held (8) |
| W11 | A lone writer needs one round trip a write; the README's rates and latencies | see below | see below | see below | see below |
| H1 | A server with missed writes, or an old or empty disk, catches up by itself under load; then `heal` exits 0 | held (62) | held (62) | held (61) | held (61) |
| H2 | Until then it neither votes nor answers | held (6) | held (6) | held (6) | held (6) |
| H3 | Damage is never served, and is rebuilt | held (2) | held (2) | held (2) | **broken** |
| H4 | If several servers have lost data, the set stops, says why, and destroys nothing | see below | see below | see below | see below |
| H5 | A salvage forecasts truly and asks; two intact servers keep every name; lost parts give `EIO` | see below | see below | see below | see below |
| H6 | A server's memory is bounded, also while its disk hangs | **broken** | held (1) | held (1) | held (1) |
| O1 | A server can be replaced, and a set added, while people work | held (1) | held (1) | held (1) | held (1) |
| O2 | Commands that change the volume check first, and are finished by running them again | see below | see below | see below | see below |
| O3 | `status`, `locks`, `top`, `fsck`, metrics and logs tell the truth; `evict` loses nothing acknowledged | see below | see below | see below | see below |
| X1 | Every connection is encrypted and authenticated; a stranger learns and costs nothing | see below | see below | see below | see below |
| X2 | A credential can do only what its role allows, and never in another's name | see below | see below | see below | see below |
| X3 | No peer can crash a node, grow it without bound, or flood its log | see below | see below | see below | see below |
| X4 | A revoked credential is shut out once the command succeeds | see below | see below | see below | see below |

## What broke

- C1, C3, C7 and A5 at 4a7cdd4 are one call: [a `stat` that showed a size which the file never had](../bugs/mount/late-stat-sees-a-false-size.md).
- At 93ebbee, W2 broke with `--locking eager` (1.7 s), W4 beside a power cut and a rolling restart (1.5 s), and W5 and W6 beside limping servers (3.3 s). The first is [a contended name](../bugs/names/contended-name.md), and the others the README's `limping-server`.
  W2 held in the first run. Side by side at a load of 55, the two builds' slowest replaces took 0.4 to 0.5 s and 0.5 to 0.6 s.
- A run between the two (dffcc73, seed 654382, at loads of up to 490) broke every row W but W3, W7 and W8. It also broke A10 and H1, when the kernel found one server's ext4 corrupt after the forced shutdowns. That server stopped and said why, and nothing was lost.
  Its scenario of full disks could not be judged. Both scenarios held in later runs.
- At ea3d38f, W6 was [a create that waited 2 s](../bugs/names/create-waits-for-declining-homes.md) while no server reached another.
- At f163b65, H3 was [a server that refused a folder with one old file](../bugs/restores/backup-over-a-store.md), and so never healed. With the fix, that scenario holds on the same seed. One more change of code came after the run, in [who is stopped by a lost lock](../bugs/file-locks/lost-lock-wrong-processes.md).
- In both of those runs one scenario, of random faults beside read leases, could not be judged: its checker saw no packet come out of a delay that had lasted half a second or less. It held on f163b65 with seed 254482.

## Later runs

Each had four scenarios running at once, and the machine nearly to itself. The run at 7870b3d shared it with one build at idle priority.

| Commit | Seed | Broken | Could not be judged |
|---|---|---|---|
| ba1026c | 291695 | None | The control of the power cuts |
| ba1026c | 607914 | None | The control of the power cuts |
| cc94aff | 323975 | **W4:** three calls took over 1 s during a rolling restart, the slowest 1.11 s | Random faults beside read leases: no packet came out of the checker's delay |
| 7870b3d | 841455 | None | None |
| 4dfb92e | 695103 | **A8:** one `read` got `ENOLCK` | The control of the power cuts, which found no loss |

W4 has [its own entry](../bugs/log/slow-rolling-restart.md). The same scenario's slowest call had taken 0.99 s in the run before, and took 0.57 s at 4dfb92e.
The `read` was of a locked file, by a program that had lost that lock while its mount was paused for 10 s. That is [the refusal](../bugs/file-locks/lost-lock-reads.md) which replaces a wrong answer.
The list allows such a mount `EIO`, but not `ENOLCK`. We keep the latter, because SQLite takes `EIO` from a read for a corrupt database. So A8 stays broken in this one way.
The control makes disks skip their syncs, and expects to read that a write is missing. With seed 607914 a surviving mount noticed the loss and gave `EIO`, for which the control has no rule. We did not trace the other runs.

## The rows that it leaves out

These had 32 checks of their own on real processes, at 3b27ba0 with seed 676282. Two of the checks were wrong at first, and were corrected.

| | Verdict | What was checked |
|---|---|---|
| D8, F4, H4, H5, X1, X4 | held | Failing syncs, writes and reads; queues for file locks while the home is lost; several old or empty folders; salvages; strangers; revocations beside paused, dead and emptied servers |
| N8 | held | pjdfstest's 8,798 checks, and inode numbers across crashes |
| A11 | held in a mild overload | 240 writers, with all nodes on one core. The simulator has [heavier loads](../bugs/overload/overload-fails-calls.md) |
| O2, O3, X2 | held in part | Not `add-set`, `top`, metrics, logs or forged messages. `locks` had left waiters out in silence, and now says so |
| X3 | strangers only | No independent check has a hostile peer with a credential |
| W11 | not checked | It is about speed |

## The simulator

4,000 new seeds from 9300000 passed at f163b65, 15,000 from 9400000 at b4c5b2e, and 6,000 from 9500000 at af70e9a. The 100,000 that a release needs have not been run on these fixes, nor have all the planted bugs.

## Other checks

- Of the review's 85 scripts, 84 pass at f163b65. The other takes its copy of a buffer before the asynchronous read that fills it, and so fails on any file system. Its six other cases pass.
- pjdfstest's 8,798 checks pass with both changes that followed f163b65.
- Three models that had written none of the code attacked ea3d38f with checkers of their own: the core, the mount, and the operator's commands. The first recorded 1.97 million calls in 51 runs. They reported 17 finds.
  Six more attacked the fixes, and reported 15. Each has [an entry](../bugs) or is among the README's known issues. So "held" above speaks only for those scenarios.
- Three more models attacked ba1026c in the same way, and reported 17 finds. The one who recorded 322,000 calls under faults judged ten promises broken, by five new bugs and four known issues. None of its runs lost an acknowledged write.
  Five more attacked the fixes, and reported 22, of which most had been caused by those fixes.
- Three more attacked 7870b3d, and reported 15 finds. The one who recorded 543,000 calls under faults found three promises broken, and no lost write. Four more attacked the fixes, and reported 7.
  Six of those have been mended. The last mend, of [a dead mount's id](../bugs/file-locks/remounted-lock.md), has not been attacked, and two others were only read.
