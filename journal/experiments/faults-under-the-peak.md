# Faults under the peak

Nobody had failed a server under `sixfold bench peak`. `--fault` now does, and `scripts/time-faults` tries each fault in turn. A run fails on any error or wrong answer, or if the volume does not then heal and pass `fsck`.

## One set, without FUSE

The load and the machine are those of [the hand-overs' measurement](../decisions/hand-overs.md#on-real-processes). Each is a single run of 16 s, with the fault in its middle half. The healthy p99 of a hot write is 19 to 22 ms.
No call failed, and no answer was wrong.

| Fault | Hot write p99, ms | Longest call, ms | The worst second's p99 of hot calls as the server comes back, ms |
|---|---|---|---|
| A server is killed, without hand-overs | 163 | 676 | 190 |
| It falls silent, and restarts | 68 | 588 | 171 |
| It is paused, without hand-overs | 394 | 678 | 191 |
| It restarts with an empty disk | 35 | 654 | |
| Servers are stopped and started in turn | 30 | 308 | 238 |
| They are killed and started in turn, without hand-overs | 510 | 735 | 402 |

**No call took a second, and the p99 more than doubled in four of the six.** That is all from the one second in which a home is lost, and the one in which it returns. In between, the seconds' p99s are those of a healthy set.
A lost home stops its files for the rest of its lease, up to 0.64 s, and a program that waits for one of those makes no other call. So the p99 depends on the length of the run: 0.6 s is 4% of these, and 1% of a minute.

## Real mounts

Later the same tool ran the whole peak on two sets, with one victim in each, on a machine whose load average was about 200. Each is a single run of 10 s, and there was none without a fault. No call failed, no answer was wrong, and `fsck` found nothing.

| Mounts | Fault | Hot write p99, ms | Longest call, ms |
|---|---|---|---|
| 8, at 800 a second and 2 ms apart | `crash` | 321 | 739 |
| | `vanish` | 86 | 633 |
| | `pause` | 89 | 616 |
| | `far` | 91 | 387 |
| | `empty-disk` | 625 | 796 |
| | `restart-each` | 94 | 271 |
| 6, at 450 a second on loopback | `half-speed` | 16 | 150 |
| | `silent-mount` | 33 | 599 |
| | `crash-each` | 422 | 597 |
| | `crash-all` | 2,366 | 2,457 |

The longest call leaves out frames, turns under a lock, releases and the removal of jobs, which are long with no fault. In another run, with 12 mounts, a healthy peak and then `crash` were stopped after four minutes in all, before the second had ended. [A later run](#the-run-that-did-not-end) explains that.

## What would shorten it

Only [a shorter lease](../bugs/log/lost-home-leaves-no-slack.md), since the lost home's readers trust it until then. Their read leases would shrink alike. At the peak a mount uses each home about twelve times a second,
so we reckon that a lease of 0.4 s would lapse three times as often between two uses, and each lapse costs a cached read a round trip. We left it, since that would slow every healthy second to gain 0.2 s in a rare one.

## What the tool cannot do

It has no slow disk, and its `vanish` loses no unsynced write. The simulator has both. Its silent mount holds files and leases, but no file lock. [Separate machines](faults-on-separate-machines.md) had all three.

## The run that did not end

We ran `crash` with 12 mounts again, 2 ms apart, at a load average of 50 to 100. It ended after 171 s, of which **118 s went to making the library** and 17 s to healing and `fsck`. So two such runs do not fit in four minutes, and we saw no hang. `--library` shortens that.
