# What still drifts in a server

[Earlier runs](memory.md) never saw a server's memory level off, and put that down to the allocator. `scripts/time-drift` runs a light `peak` on one set and six mounts, and crashes, pauses, stops or empties one of three servers in most minutes.
The figures are of the other three. Other work kept the machine's load between 45 and 370, so latency says little.

mimalloc has a profiler of its own, which needs no other build: start a server with `MIMALLOC_PROFILE=PREFIX MIMALLOC_PROFILE_TIME_INTERVAL=60`. That told live bytes from resident ones.

## Three causes

At 900 operations a second a server had 89, 208, 279, 314, 358 and 399 MiB in its first six rounds of five minutes, and went from 27 threads to 51. With 600 a second, it had 296 MiB in the 17th minute, of which 125 were live.

1. **Threads took turns.** A pool woke its idle threads in order, so with a few jobs a second none was ever idle for the 10 s after which it ends. Each fault's burst added more, and each kept pages of the allocator's. The thread that was busy last now gets the job.
2. **The index's library cached rows,** which took 53 MiB by then, mostly in a table that it does not count. The store has its own cache, so this one is off.
3. **The index's cache of blocks** keeps those of deleted files until it has its 64 MiB. That is bounded, but at this load it takes forty minutes, and so looks like a leak in any shorter run.

We changed the first two together, so the profile is all that tells their gains apart: by the 17th minute live bytes fell by about 45 MiB, and the rest by about 90.

## Nearly an hour

With both changes, at 600 operations a second, in the optimized debug build: 17 rounds with 34 faults, no error or wrong answer, and a clean `fsck`.

| Minute | A server, MiB | Its threads | A mount, MiB | Its threads | A disk, MiB | Hot write's p50, ms | Load |
|---|---|---|---|---|---|---|---|
| 3 | 66 | 24 | 62 | 22 | 72 | 6.7 | 253 |
| 10 | 134 | 25 | 212 | 22 | 115 | 7.6 | 198 |
| 17 | 163 | 25 | 266 | 22 | 122 | 12.1 | 274 |
| 26 | 191 | 24 | 356 | 21 | 130 | 5.4 | 76 |
| 36 | 221 | 25 | 431 | 22 | 139 | 9.0 | 217 |
| 43 | 243 | 25 | 496 | 22 | 137 | 6.6 | 175 |
| 49 | 250 | 25 | 550 | 22 | 146 | 8.4 | 179 |
| 56 | 250 | 25 | 605 | 22 | 142 | 7.9 | 330 |

Threads and open files are level, and latency shows no trend. Live bytes stayed between 127 and 147 MiB from the 40th minute on, when the cache of blocks was full. Resident memory was 250 MiB in each of the last three rounds.
**Ten level minutes do not prove that it has ended,** and only a run of hours would. The disk levelled off after about 35 minutes.

A mount was still growing by 8 MiB a minute. Its cache may take a sixteenth of the machine's memory, shared among these six, which is more than they had reached. We did not profile a mount, so a leak could hide there.
