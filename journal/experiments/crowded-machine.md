# 600 mounts on one machine, again

Why hot writes waited among 600 mounts, the servers' priority, and huge pages and other things that gained nothing.

## The problem

With [homes](../decisions/homes.md), `peak` at 10,000 operations a second on one machine had a hot write p99 of 218 to 375 ms, where 44b5a01 had 98 to 139. We put that down to processor time, and set out to save some.

The medians said otherwise. A hot write took 52 ms, a cold `stat` 8, and at 44b5a01 a hot write took 6. The scheduler's counts then showed who was waiting. The busiest of the servers' network threads ran for 2.4 s of a
10 s run, and waited 7 s for a core. They were runnable nearly all the time, and got only their fair share beside 1,200 threads of mounts at the same priority. A hot write passes such a thread three times or more. Before homes, most of that
work came from mounts, and was spread over the I/O threads.

## Priorities

These runs were on an otherwise idle virtual machine of 32 cores, from cold, with the options in turn. The first run of each had a busy host, and is given second, but for the last two rows.

| Servers' and mounts' nice | Hot write p50, ms | p99 | A rename's p99 |
|---|---|---|---|
| -15, -15 | 52; 263 | 317; 1,929 | 3,406; 7,214 |
| **-20, -15** | 7; 91 | 105; 545 | 242; 5,100 |
| -20, -10 | 8; 126 | 172; 893 | 357; 4,899 |
| -20, -10, with the timer postponed | 10; 12 | 157; 173 | 292; 476 |
| -20, -5 | 11; 12 | 235; 179 | 510; 440 |

A server now runs at -20. That saves no work, and changes nothing where servers have machines of their own. A mount stays at -15, since it must run ahead of the programs on a render node.

## What gained nothing

To compare processor time on a noisy machine, we gave half of the 200 mounts of one run an option, and half of the servers. Like halves then agree within 1 or 2%.

| Option | Result |
|---|---|
| Huge pages for the heap | A mount took 6% **more** time, and 16 MB more memory. A server took 0 to 5% less, and 37 to 59 MB more |
| Huge pages for the program's text, by aligning it and `MADV_COLLAPSE` | A mount took 5% less time, and 4 MB more. A server took about 3% less. We had hoped for a fifth. It needs a file system with large folios and a recent kernel |
| No run of the machine after an answer from the cache | No difference |
| No polling for the next request | With 600 mounts, a p99 of 541 and 390 ms against 514 and 312 |
| Postponing the timer when a call ends, which spares the wake-up at the next tick | 7% fewer switches of the mounts' network threads. A p99 of 468 and 243 ms against those 514 and 312, and no gain at -20 |
| Sleeping instead of yielding while a caller falls asleep | A p99 of 166, 238 and 271 ms, against 193, 233, 191 and 438 |
| Mutexes that never yield | See below |

**Pings on other messages** were not built. An idle mount costs 6% of its time under this load, and the idle cluster an eighth of the servers'. That bounds the gain, and under `peak` nearly every mount has locks or open files
that need its pings. A renewal cannot ride on a ping, because a read lease lasts 0.6 s at most and a mount pings every 0.67 s.

**Mutexes that never yield.** A thread that finds a `parking_lot` mutex taken yields a few times before it sleeps. On a saturated machine we counted 46,000 yields in one run, at 6 to 14 ms each, and took that for the cause of
the waiting. The commit "Try mutexes that never yield" uses the standard library's, with a turnstile for fairness. The network threads waited as long as before. With servers at -20 the p99 was 191 to 438 ms, and at -15 it
was 541 to 1,132, though on another machine than the table's. On a machine with five runnable threads for each core, a `stat` beside a stream of writes had a p99 of 5.3 to 6.0 ms, against 2.5 to 5.6 with `parking_lot`.

## What is left

The machine is still saturated: 27 of its 32 cores are busy, and an operation costs 12 FUSE requests. A server's network thread still does the reading, writing and encryption for its five peers under the server's mutex. Moving those links
to the I/O threads is the next thing to try.
