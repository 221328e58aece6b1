# Stalls, and answers that came too early

Calls that took over a second, and answers that came before the sync.

## Answers show only what is synced

Grants and acknowledgements always waited for the disk. Answers to queries did not, and each time that this did harm we
added a special case. Inventories, digests and health had none, so `sixfold heal` and `fsck` could report success one sync
early.

**Refuse while anything is unsynced.** An inode that is written without a pause would never be shown. Not built.

**Keep a second, synced copy of each standing and digest.** The store would do all its bookkeeping twice. Not built.

**Work the answer out at once, and hold it back.** Chosen. It waits for what had been logged when it was worked out, and
for nothing later. To the asker that is only a slow network.

Health is not held back, because a server with a stuck disk is just the one that an operator wants to see. Instead it counts
an inode as behind, and a sweep as unfinished, until the work is synced.

## A repair waited for a lost server

Two of 100,000 seeds had a call of over a second. A server had restarted, a laggard was needed as the fifth, and the
laggard's first question went to all five peers and waited 2 s for the one that was starting. Holding answers back would
have made this worse, since a slow disk now means a slow answer.

**A timeout.** On slow disks no repair would finish. Not built.

**Go on at any four answers.** That is safe, but if the slowest peer has the fourth copy of a barrier, the laggard never
sees that the barrier is decided. Not chosen.

**Go on once four whole copies end at one stamp.** Chosen. It is not enough alone, for the four may be asked while a record
is on its way. So the healer also skips a peer whose session is down or opening, if it is the only one.

Seeds drift as the code changes, so `crates/server/tests` stages each case on one real server whose peers the test plays.
Six of those eight tests fail on the code from before. The other two fail if a partial copy may show that a barrier is
saved, or if any four answers will do.

## Four stalls in the outside checker's histories

They were first seen on an overloaded machine, so each was run again at 751a2b2. The machine was still shared, with load
averages of 5 to 110 on 32 cores, so take the times as rough. All four came back.

### Renames of over a second, with no fault

We had blamed the loans of directory names. The histories said otherwise. Nearly every slow call was a rename of a file over
the one name that fifteen mounts publish to, or another rename of the same mount that the kernel had queued behind it. All
racers lay an intent on the file that they would replace, one wins, and the rest start again with no better chance than before.

**Pause for less the more often a rename has lost.** It leaves the name idle, and is still a lottery. Not built.

**Claim the name first, and the old file second.** That is against the one order of intents, so it can deadlock. Not built.

**Let losers queue,** behind bids that hold up only each other. This was not enough. A racer that wins and comes straight back
is always ahead of the queue's head, and in a lockstep test each racer made all ten of its renames before the next made one.

**Let losers queue, and count a newcomer as a loser while anyone does.** That held with no fault. But the queue was that of
whoever held the directory's lock, where a bid waited to be laid. When a killed server came back and took over as combiner,
the bids that waited at the old one starved, and five renames took 1.0 to 2.7 s.

**Lay every bid at once, so that the queue is in the directory's head.** Chosen. It is the same for every holder, and laying
a bid is no longer a step between one turn and the next. The slowest rename of that scenario then took 0.79 s.

**Also remember the name, and bid at once.** It should have saved a wasted try in each round. It gave little, and went.

The checker with 16 mounts, one or two runs each; times of the publishing rename, in ms:

| | Renames | Mean | p99 | Slowest |
|---|---|---|---|---|
| That workload alone for 6 s: before | 1,464 | 56 | 236 | 365 |
| newcomers queue too | 1,370; 1,192 | 66; 76 | 94; 103 | 140; 112 |
| and remembering the name | 1,370 | 65 | 86 | 99 |
| chosen | 1,271 | 65 | 94 | 112 |
| All workloads for 22 s: before | 1,194; 1,811 | 172; 123 | 797; 421 | 1,530; 1,073 |
| losers queue | 1,249 | 195 | 736 | 1,274 |
| newcomers queue too | 1,028 | 237 | 452 | 656 |
| The same at load averages of 88 to 132: before | 694 | 285 | 1,060 | 1,490 |
| chosen, at 3303dae | 422; 762 | 510; 312 | 1,216; 537 | **1,416**; 645 |

Fairness costs some of the rate at which one name can be replaced. A rename that
loses no race pays nothing. The wait is now the number of racers times one rename, so enough racers will still pass a second.
So will a machine that is slow enough, as one of the last two runs shows. No run was made on a quiet machine.

### A write of 4 s, with one server cut off

It came back in both of two runs, at 3.1 and 5.2 s, and each time all of one mount's writes stopped together. The checker cuts
a server off by dropping packets from the source ports that it uses. Linux gives one source port to several connections if
they go to different places, so now and then a mount's connection to a healthy server is dropped as well. We watched the
sockets during the second run. In both of its stalls two connections shared a port, and data piled up unsent on each.

That mount had therefore lost two servers of a set, and could not write until it gave the connection up after 3 s and made
another. Promise 4 does not cover that, and nothing was changed [until later](#one-server-out-and-one-connection-dead). The other mounts' calls of 1.5 to 2 s came while it was stuck,
which is what its unresolved intents would cause.

### A lookup of 6 s, with two servers down

A look waits a second for an intent before it goes to the decider. With two down nobody can resolve the intent, so every look
waited its full second, and one system call makes up to six. A look now goes past at once if either set is short of servers.
Before, probes took up to 5.1 s in the run that we repeated. After, no call that began between 9 and 15 s, when the first 5 s of
the outage were over, took over 0.5 s.

### Calls of 5.5 s, under restarts in quick succession

A server that has restarted serves nobody for 2 s, and the checker kills the next one about 0.2 s after it starts the last. So two
servers of the set were out from 4.4 to 9.8 s, but for a gap of 0.4 s, and the calls waited from 4.4 to 9.9 s. That is the
documented price of forgetting the lock table. A server could skip the wait if it knew that it had been down for a lease,
but it would have to trust its disk for that, and an old copy of the disk would say so falsely. Nothing was changed.

## The audit's calls of 2.3 s

In one run of the [audit](independent-checks.md), 599 calls took over a second just after one server of each set was paused. The figure
smelled of a mount's lease of 2 s, or a relay's 2.4 s. **It was neither, and it was not the pause.** We laid the recorded calls out by file:

- The one hot file whose combiner had been paused went on after 0.39 s, as it should. All four then ran at full rate.
- The three hot files of one set stopped 0.76, 0.84 and 1.06 s after the pause, and all went on at about 1.93 s. The other set's never stopped.
- Meanwhile their reads were answered in bursts, 0.3 to 0.4 s apart, and a few writes got through. No log has a line from that time.
- So the stall was 1.2 s. The 2.3 s was a rename over the contended name, which then had its turn to wait for.

A set that has lost one server needs all the other five. Here it lost a second one for a second, and one connection at a time.
**We do not know why,** for nothing recorded that network. We ran the audit's load on one machine, at its full rate, and tried these:

| | What happened |
|---|---|
| Only the pause, 6 times | No write took over 0.53 s. That rules out leases, relays, healers and full socket buffers, as far as one machine can. |
| A second server stopped for 0.4 s, 4 times | All three files stopped in the same instant, which is not what the audit saw. |
| A second server lost 3% of its packets for 0.8 s, 5 times | Hardly anything. |
| It lost 20%, 5 times | The files stopped at different times, reads came in bursts, and writes took up to 1.5 s. |

The last is like the audit's, though its bursts were closer together, so we take lost packets for the likeliest cause. It also showed two things
that made a bad second worse. A client suspected the second server after 250 ms, like the first. That saves no record, but every
holder gave its records up and took over, and readers took the lock from the combiner. Now a second server gets 1 s. And Linux waits
200 ms before it sends a lost packet again, and then 400. Where the kernel allows, we now ask for 50.

We repeated the last experiment ten times before and ten times after these and the changes for [overload](../decisions/overload.md). The slowest write of
each had a median of 0.85 s before and 0.44 s after. It passed 1 s three times before, with 1.5 s at worst, and **still once after, with 1.2 s.** The
machine's load average was 150 to 200. There the pause itself once cost 0.83 s after, against 0.77 s at most before: timeouts now grow on a busy machine.

### Its renames of 1.05 to 1.22 s

All four were by the two mounts on which two threads renamed in the contended directory. The kernel runs those one at a time, so each
waited for two rounds of the other machines' renames: 24 to 28 of them, where one round is 14. In the run with slow disks a
rename took about 45 ms. In the other, two of the renames ahead took 0.4 and 0.2 s, and we do not know why. Nothing was changed, but the promise now names this edge.

## One server out, and one connection dead

The third audit again saw stalls of 1.2 to 3.9 s with a server cut off. We ran that scenario while watching the sockets, on a shared machine with load
averages of 25 to 70. Four runs of 18 had a call of over a second, all during the cut. In each, a connection to a healthy server shared its source port with
one of the victim's, and data piled up on it. If it was a mount's, calls took 3.8 s: 3 s to give it up, 0.4 s for loans to end, and the new call. If it was a
server's, they took 1.0 s, which is when a combiner suspects a second server. With a copy of the checker that cuts by both ports, **no call in 12 runs took over 0.47 s.**

So it was two faults, and the second was an accident. But a firewall that forgets a connection, or one bad path among several, does the same.

**Give each connection a source port of its own.** The checker would never see it again, and no user would be better off. Not built.

**Give up on a second silent server sooner.** A server that is only busy would lose all its sessions, just when the set cannot do without it. Not built.

**Have the kernel end a connection that is not acknowledged.** That also ends every connection in a short outage of the whole network, and a lost first packet
of the next then costs a second. Not built.

**Make a second connection first.** Chosen. The client only says that it has doubts. The network calls again if the kernel is resending, and the old connection ends only
if the new one has got through and it still has not. No loan rests on a doubted session, so the 0.4 s for loans runs meanwhile.

| Slowest call of each run | Before | After |
|---|---|---|
| The checker as it is | 0.35 to 3.83 s in 18 runs | 0.23 to 0.88 s in 12 |
| The exact cut, and a live connection killed on purpose every 4.5 s | 2.36 and 3.85 s | 0.62 to 0.97 s in 6 |

**It can still pass a second in that checker,** which drops a new connection's packets until it has looked whose they are. One such look took up to 0.58 s here.
We tried shorter and evenly spaced resends from a connection's first packet. Four of six runs with those had calls of 1.1 to 2.0 s. In the one that we timed,
the new connection was waiting for the checker. They did nothing clear for lost packets either, and went.

The simulator has this as a scenario. Two of its first 1,000 seeds fail without the doubts. Seed 5211 showed that a session which is still opening needs them too.

## The third audit's calls of 2.05 s

We had put these down to lost packets during a pause. The record said otherwise. The machine had had its bad second **three seconds before** the pause. Then
its four mounts waited 1.7 to 2.0 s on just one of the four hot files, as they would for a paused combiner. Their late pongs had counted as lag, which takes 4 s to fade, and
a server is suspected only after three times the lag. So a cure for [overload](../decisions/overload.md) had made this stall.

A lag now counts for pings only up to eight times the latest round trip, and a pong that is suddenly late is followed by another ping at once. Under a real
overload the latest round trips are long too. Leases and the other timeouts keep the longer memory.

| A client's packets are dropped, and soon afterwards a server is paused | Before | After |
|---|---|---|
| Real processes, 0.8 s of loss and the pause 2.3 s later, four times: slowest call | 0.44, 0.93, 1.78 and 2.49 s | 0.40 to 0.45 s |
| Simulated, 2 s of loss and the pause up to 3 s later: longest wait | 6.4 s | 0.48 s |

Without the extra ping the simulated wait could still be 0.83 s.

A call that had itself been cut off for a second, and then met a paused combiner, still waited 3 s more for it. The test had shown that, and was at first changed to
let that call end before the pause. But the fault was the client's: it took any long wait for a sign of a crowd, and so was patient. Time in which it
heard from no server at all no longer counts. `a_call_that_was_itself_cut_off_gets_past_a_paused_combiner_within_a_second` fails without that.

Loss **during** a pause is another matter, and is no better than it was. One mount lost a fifth of its packets for 0.8 s, 16 times. The slowest call of each had a median of
0.45 s before and 0.44 s after, and the worst took 0.88 s before and 1.09 s after. Neither change has been tried on separate machines, or at the peak.

## A hiccup that was not to blame

`with_one_server_down_a_hiccup_of_another_is_waited_for` expects no record to fail, and on 5 other seeds of 120 one did. It was always the first record of the same
new inode, 0.4 ms after it was sent, with only the crashed server down. We traced one of them. The test crashes that server while the client is still at work. Its grant
had been among the first five, so it was a member of the record, and the sixth server was not. When the connection broke, the record had four members left, and its
call had to run again. No server had been paused yet, and no call failed. So no promise was broken, and neither the code nor the test was changed.
