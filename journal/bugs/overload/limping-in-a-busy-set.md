# A far server or a hung disk kept its work in a busy set

**Open.** The first fix is undone, and kept as [a patch](../../unfinished/leaping-laggard.patch). It came with two other changes of timing, and together they failed the simulator's
tests of crowds. [The third try](#a-third-try-the-server-probes-itself) is the one to go on with.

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

## A third try: the server probes itself

**It is [a patch](../../unfinished/unexplained-delay.patch), and not in the product,** since its last form has not been run on the overloads.

Every earlier rule guessed from the size of a delay whether it was a queue. Here each server also probes itself, which meets its queue but no link and no disk, and its answers say how long that takes.
What is left of a peer's round trip or oldest sync, after twice that, is **unexplained.** Only this counts in a busy set, and while another server is down.

- **Two answers in a row must show it.** A queue that has just begun is not yet in the first. An unanswered probe proves nothing, since a home in a long turn is as silent.
- **A probe of itself counts from when it was due.** At first it did not, and a server that had been paused for 0.6 s was reported for the sync that it had left waiting.
- **A server whose own round trip is over 0.1 s is not judged.** In overloads, its peers' probes took up to 3.4 times as long as its own. While it probed itself only in its rounds, up to 2 s apart, healthy homes lost their grants.
- **The pause between probes stays under twenty times the set's queue.** It used to grow to 2 s as soon as that was 1 ms.

| In the simulator, the slowest call of three cases | Before | After |
|---|---|---|
| A busy set, with one server 0.2 s away | 1.8 to 2.3 s | 1.00 to 1.07 s |
| The same at 0.8 s | 8.2 to 8.7 s | 3.0 to 3.7 s |
| One server down, and another 0.2 s away | Up to 2.2 s | 1.4 to 2.4 s |

The figures before are from the entries above, and were not taken again. The slow calls used to go on for as long as the fault. `a_far_server_loses_its_work_although_its_set_is_busy_or_lacks_a_server` shows that the work moves, and fails without the rule.
With a server down, the slowest call has gained nothing clear, since every commit needs the far server.

The form before the last, which still judged swamped servers, passed all 36 placements of `an_overload_ends_no_healthy_lease_wherever_the_directories_have_their_homes`, and the hiccup with one server down.
Only the first form was run on `an_overload_has_no_server_passed_over` and `limping::verdicts`, which it passed. None has been timed on real processes. A queue in a tunnel or a network card at the busiest server would count as unexplained there.

**Why 1 s is still missed.** At 0.8 s the two answers take 1.6 s, and the far home has meanwhile asked for longer leases. We weighed letting it resign as soon as all its peers are late and its own server is not.
By our count its word and its releases would arrive after 1.05 s, and every hiccup of the whole network would make all six resign. That was not built.

**Cost.** Ten probes a second, which never leave the machine. A busy set probes up to 14 times a second. It adds about 100 lines.
