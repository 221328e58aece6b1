# The record under faults, after the fixes for lost data

All this ran on the release build of 39da6503, on 32 cores with no other work.

## Nodes failing under load

An independent rig ran its 75 scenarios, four at a time, with seed 699983, and checked every recorded call against the promises. Seventy held. None lost data or gave a wrong answer. Five broke a limit on time:

| Scenario | The slowest call | Limit |
|---|---|---|
| A server 20 ms away | A rename, 1.17 s | 1 s |
| A slow disk | A truncation, 1.14 s, and an exchange, 1.01 s | 1 s |
| A deaf server | An emptying, just over 1.00 s | 1 s |
| One server's power cut | A move, 1.04 s | 1 s |
| **One mount's packets of over 1,500 bytes vanish** | **Another mount's write, 13.07 s.** Five calls passed the limit | 10 s |

The last is in no list of known issues yet, and is not traced. One log has an `EndPageLease` that was still waiting after 10 s, so page leases are the first suspect. A cut outside a turn now takes that lease, which would make this a new bug.
We then ran that scenario once more on each build, with the same seed. Both held, with a slowest call of 3.84 s on b0e84e99 and 6.47 s on 39da6503. That neither clears the new code nor convicts it.
[A likely cause](../bugs/mount/jammed-holder-keeps-its-lease.md) has since been reproduced.

## The scripts of earlier bugs

Of the 47 for lost data, hangs and sizes, 44 pass and none shows its bug. Three cannot set themselves up, because of the refusal of rings, the shared fate of a machine's mounts, and the salvage's lack of a quarantine.
[The check of the tests](checking-the-tests-of-0.3.md) covers what replaces them. One of the 44, for the hang of a long read ahead, no longer finds the mount's setting, and so proves nothing.

## Seeds that fail

Twelve seeds between 3000 and 5849 had failed before the fix for forks. Eight now pass. These four do not, and have no tests yet:

| Seed | What happens |
|---|---|
| 3229 | An append takes 1.05 s |
| 5006 | A file lock takes 1.16 s |
| 5345 | A file without a name is never tidied |
| 3239 | A lying writer stops a set that is 3 s old |

## The checks' time

With the tests on real clocks by themselves, `./check` passed in 15 min 0 s, with everything built already: 309 s of simulations, 502 s of real clocks, and 88 s for the release build's tests.
From a fresh clone the builds add about 5,600 processor seconds, so we expect 18 to 19 minutes. The order in which all parts overlapped took 14 min 27 s from a fresh clone, and failed one test.
