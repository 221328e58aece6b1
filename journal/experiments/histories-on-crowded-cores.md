# Histories and races on crowded cores

After [the cures beside truncations](../bugs/mount/store-beside-a-cut.md), two or three clusters at a time ran these tests on four cores. Builds and other tests kept the load average of the whole machine, which has 32 cores, between 130 and 370.
The programs were optimized debug builds, from several commits along the way. Some histories took new seeds.

| Test | Runs | Trials | Failed |
|---|---|---|---|
| Histories of mapped stores, copies and asynchronous calls | 23 | 5,556 | 2 |
| Histories of all calls | 16 | 1,756 | 0 |
| Histories under write-behind | 8 | 1,280 | 0 |
| Histories of read leases | 8 | 2,016 | 0 |
| Histories with a ring's reads and writes | 9 | 1,176 | 2 |
| The modules of `posix` on races, mixed loads, sizes and truncations | 237 | | 0 |

- **A copy from the file's end got `EAGAIN`, twice.** Its mount was out of touch for a moment while the file grew, which is `refusals-after-a-gap`, with no cut and no pause. With seed 24026 the servers had given up on a notice, and we do not know why that was late.
  With seed 2 a trace shows that the mount heeded every notice, and was only unsure of its servers, for 0.1 s. A count of zero would have been right then. But the mount cannot tell whether an append returned before the copy began, since it does not hear of a notice that was given up.
  So these histories can still fail on cores as crowded as these.
- **A ring's read was in both other failures.** One had the first byte from before a store, and the rest from after later appends. That is `ring-tears`. The other was not traced.

A chain of forks that moved on whenever anybody listed `/proc`, at a real-time priority, did not escape its halt in two runs. So `mapper-outruns-census` still has no test.
