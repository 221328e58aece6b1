# A small append waited over a second behind its mount's own streams

**Found by** a test of the fix for [a mount's own large writes](writes-crowd-out-pings.md). Who ran it was not recorded.

**How it showed.** Beside 600 streams that a mount wrote over 1 Gbit/s, its slowest small append took 1.0 to 1.3 s in some runs, and 0.5 to 0.7 s in most.

**Cause.** The append waits on its home's connection, behind the streams' log entries. [Their credit](writes-crowd-out-pings.md) allowed for 250 ms on the link, plus four times the slowest recent sync.
Most syncs are far quicker than that, and the rest of the allowance was spent in the link's queue too. So one slow sync took the credit to its limit of 16 MiB, which is 40 MiB on the wire, or a third of a second.
Each socket held 2 to 4 MiB throughout. TCP shares a link unevenly, and a call that needs a second round trip waits twice. We did not catch a run of over a second with real processes, but on a slower simulated link the queue alone gives one.

**Fix.** Pings measure the link's queue, and each round of them moves a ceiling on the credit so as to keep that queue near 0.1 s. The slowest append then took 0.43 and 0.46 s in two runs on a busy machine, with 2% less written.

**Cost.** On a faster link, a mount's first streams need two rounds of pings, or 1.3 s, to get from 4 MiB of credit to 16. Streams also slow down while pongs are late for other reasons.

**Tests.** `slow_syncs_do_not_lengthen_the_queue_on_a_full_link` in the simulator, and `an_append_beside_six_hundred_written_streams_takes_under_a_second` with real processes. That one times busy processes, so it runs only with `--ignored`, on an idle machine.
Beside hundreds of other tests it measured 1.6 s. With over 100 runnable threads on 32 cores, the same load gave 2.2 s.
`hundreds_of_writers_queue_little_on_their_connections_and_hold_no_small_write_up` has the same 600 streams, link and limit in the simulator.
