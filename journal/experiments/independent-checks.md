# Independent checks

Language models that wrote none of Sixfold have listed what its documents promise, recorded what programs sent and got back while nodes failed under load, and judged the record. This page is the one report of
that work. Their tools use only system calls and the command line, and are not part of this repository. [docs/contributing.md](../../docs/contributing.md) has the project's own checks, and another page the
[bugs that are open](../../docs/known-issues.md).

## The present code

The checker runs 75 scenarios on one machine, with every node as a process. It kills, pauses and cuts off servers and mounts; cuts the power, which drops unsynced writes; gives servers empty, old, damaged,
full, slow and hung disks; and starves them or moves them far away. Violations are planted in each record, and a check that misses one is an error.
[The journal](promises-checked.md) has each promise's verdict, with commits and seeds.

A review of 4a7cdd4 also staged some ninety cases one by one, and found bugs that the scenarios had passed, a dozen of which lost saved data. So "held" speaks only for what was tried.
Each of those bugs has [an entry](../bugs) and a test.

**Never checked:** physical disks, torn blocks beneath the file system, outages of days, stores of over ten million files, and more than 243 machines. Nothing since 4a7cdd4 has run on separate machines.

## Earlier code

| Commits | On | Held | Broke |
|---|---|---|---|
| ce093da, 75b64aa | One overloaded machine | Every answer, in 192 scenarios | Calls on names missed 1 s in 33 of them. With two servers down, a `stat` spun its mount and failed reads |
| 7ad0938, 613b91c | 24 machines | Every change, through 20 [power cuts](power-cuts.md#the-audits-cuts) | `stat` gave an old size on Linux 7.3. After a pause of one server in each set, 599 calls took [up to 2.3 s](stalls.md) |
| 55cdce0, 78f35d8 | 24 machines | Every change, through power cuts and an overload | Two mounts once held one `flock`. One `stat` in 30,000 to 80,000 gave an old size. A thread stalled for 3.9 s |
| 172d8c4, c65b37f, which led to release 0.1.0 | 28 machines | 19.5 million calls at 20,000 writes a second, 192 scenarios, and pjdfstest. No old size in 14 million tries | One simulator seed in 100,000 deleted an open file. Renames over one name took up to 1.9 s |
| 6828ed5 | Mostly one machine | 16 scenarios, 20 power cuts, 180 rounds of restarts, and 70 mixes of wrong folders | Beyond the fault budget, old folders and a salvage lost data, the salvage in silence |
| b2f44fc, ff5ff52, 638077e | Mostly one machine | The same, with 34 power cuts and 40 restored snapshots | Three folders that went back by 0.1 s cost data. A rename landed under a file lock's next holder in 2 of 576 tries |

What broke there has since been fixed, or is among the known issues, or is one of the [two limits](../../docs/limits.md#disks-that-go-back-unnoticed).
