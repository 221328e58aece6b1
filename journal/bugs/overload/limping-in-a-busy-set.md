# A far server or a hung disk kept its work in a busy set

**Open.** The fix below is undone, and kept as [a patch](../../unfinished/leaping-laggard.patch). It came with two other changes of timing, and together they failed the simulator's
tests of crowds.

**Found by** a model's test in the simulator, as what [the fix for limping servers](limping-server.md) had left.

**How it showed.** Five servers had queues of a few milliseconds, and the sixth became 0.8 s away. Calls took 8.2 to 8.7 s.

**Cause.** Nobody was found late while most servers had a queue, because a hot home looks the same.

**Fix.** In such a set a peer is late if its delay **leaps:** to 50 ms more than eight times both the median's and its own longest of the last seconds. It must have answered a probe since the load settled,
which takes half a second. From then on the probes are at most four round trips apart.

**What failed.** Without the wait for the load to settle, the far server's calls took 0.5 s. But hot homes were reported in 3 to 8 of the 12 overloads, at each of five settings from 8 to 32 times and from 50 to 300 ms.
As a load begins, a home's round trip goes from 0.4 ms to 350 ms while its peers' stay at 2 ms.

**Cost.** A busy set probes up to 25 times a second, where it slowed down to once in 2 s. A burst that silences one home of an already busy set for over 0.3 s, after seconds in which it was quick, costs that home its work for 2 s.

**What stays.** A smaller or slower rise becomes the peer's own longest delay before it is reported. With round trips of 0.2 s, calls take 1.8 to 2.3 s, and that stays listed.

**Tests.** `one_far_server_of_a_busy_set_stalls_nothing` failed before the fix. `one_hung_disk_in_a_busy_set_stalls_nothing` was not run without it. `an_overload_has_no_server_passed_over` is unchanged.

## A second try

The patch was run again beside only one other change, [the deletion of the window](../../experiments/one-flow-control.md). The server that is 0.8 s away then stalled nothing. The one that is 0.2 s away still
held calls up for 2.0 to 2.5 s, and one of the twelve overloads had a healthy server reported.

A server that is short of processor time now [hands its groups over](../../decisions/hand-overs.md) by itself, also in a busy set. That takes a second or more, so it does not keep this promise.
