# Histories and races on crowded cores

After [the cures beside truncations](../bugs/mount/store-beside-a-cut.md), two or three clusters at a time ran these tests on four cores. Builds and other tests kept the load average of the whole machine, which has 32 cores, between 130 and 370.
The programs were optimized debug builds, from several commits along the way. Some histories took new seeds.

| Test | Runs | Trials | Failed |
|---|---|---|---|
| Histories of mapped stores, copies and asynchronous calls | 21 | 5,100 | 1 |
| Histories of all calls | 14 | 1,516 | 0 |
| Histories under write-behind | 7 | 1,120 | 0 |
| Histories of read leases | 7 | 1,764 | 0 |
| Histories with a ring's reads and writes | 9 | 1,176 | 2 |
| The modules of `posix` on races, mixed loads, sizes and truncations | 204 | | 0 |

- **A copy got `EAGAIN`,** with seed 24026. Its servers had just given up on its mount, which had not confirmed a notice. So the file grew in a gap, which is `refusals-after-a-gap`.
  Why the mount was late is not known. They gave up after about 0.5 s, which points to missed pings. Later builds traced every notice that took over 0.45 s, and no history failed with them.
- **A ring's read was in both other failures.** One had the first byte from before a store, and the rest from after later appends. That is `ring-tears`. The other was not traced.

A chain of forks that moved on whenever anybody listed `/proc`, at a real-time priority, did not escape its halt in two runs. So `mapper-outruns-census` still has no test.
