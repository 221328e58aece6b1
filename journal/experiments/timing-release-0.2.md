# Timing release 0.2

No speed work lies between 01f28ed8 and a4539156, since known bugs that lose data come first. The question was what the fixes,
access lists and hard mounts had cost.

## Method

`scripts/time-all SIXFOLD lone manifest log rename peak`, on release builds, as root, on a virtual machine of 32 cores with nothing else in it.
The builds took turns, three times. Each run was repeated in a network namespace that adds 2 ms to each round trip.
The host was busy: our processors waited 44 to 61 s for it in each run of 74 s, but only 3 s in the last run of a4539156.

| Loopback | 01f28ed8 | a4539156 |
|---|---|---|
| `lone`, p50 in ms | 1.38, 1.47, 1.50 | 1.17, 1.11, 1.26 |
| `manifest`, a second | 8,089, 7,354, 7,729 | 9,004, 7,624, 8,782 |
| `log` | 5,376, 4,820, 4,945 | 6,104, 5,383, 5,807 |
| `rename` | 2,071, 2,035, 2,067 | 2,496, 2,095, 2,365 |
| `peak`, p99 in ms | 906, 1,233, 1,015 | 1,099, 1,216, 793 |
| `peak`, processor µs for each call | 1,987, 1,948, 1,866 | 2,236, 2,126, 2,331 |

| 2 ms apart | 01f28ed8 | a4539156 |
|---|---|---|
| `lone` | 3.42, 3.95, 3.72 | 4.11, 3.98, 3.74 |
| `manifest` | 3,307, 3,288, 3,363 | 3,123, 3,213, 3,335 |
| `log` | 2,033, 1,932, 1,980 | 1,866, 1,913, 2,001 |
| `rename` | 877, 851, 878 | 786, 842, 954 |
| `peak`, p99 | 3,825, 4,010, 3,506 | 4,698, 4,664, 3,255 |
| `peak`, served | 95%, 91%, 96% | 71%, 76%, 98% |

## What it shows

Nothing that changed should make a call faster, so we take the gains on loopback for noise.

**`peak` costs about 15% more processor time on loopback,** and the ranges do not overlap. At 2 ms it was also worse in both runs that met a busy host.
We did not time the changes one by one. Reading gives three suspects, the likeliest first:

1. 4a5a7086 keeps replies past a deletion. A client counts as steady only after 20 s, so in a run this short each deletion may commit them to the set's counter.
   Only `peak` keeps deleting. To test that, let the mounts idle for 25 s first.
2. 34a9907f has a move across sets carry a receipt for each of its mount's lanes, and `peak` uses many.
3. Each kernel request does a little more. `bench paths` would show that.
