# Handing the lock on, and what goes in a record

Status: current.

Why a recalled holder does not linger; records in flight; what spares cost.

Everything here was timed on a quiet 32-core virtual machine, with one set of servers on its one disk. The build was
e34bb57 with each variant behind a switch. There were three rounds of 2 s runs, in random order, and each cell gives
all three. The floor for 40 writers, taken between these rounds, was 25,932, 23,414 and 22,387 writes a second.
Nothing was changed as a result.

## A recalled holder does not linger

With `--locking eager`, a recalled holder runs the calls that it has and releases right behind their record. We tried
a tenure that adapts to the queue instead. Each grant said how many waited. The holder went on taking new calls for
min(limit, 400 ms / waiters), and let go sooner if it had been idle for 0.3 ms. The limit was 1 ms or 5 ms.

We also tried grants without cells, so that a new holder must fetch the stripes round its write. That is `cells =
None` in `begin_tenure`.

| | policy | writes a second | p99, ms | slowest writer over the mean |
|---|---|---|---|---|
| `manifest`, 5 | **as it is** | 797, 704, 687 | 16, 18, 19 | 0.98, 0.99, 0.99 |
| | linger 1 ms | 625, 500, 484 | 22, 22, 23 | 0.96, 0.93, 0.94 |
| | linger 5 ms | 608, 494, 496 | 48, 53, 48 | 0.94, 0.89, 0.93 |
| | no cells | 559, 532, 530 | 23, 24, 24 | 0.98, 0.96, 0.97 |
| `manifest`, 40 | **as it is** | 821, 722, 720 | 112, 126, 125 | 0.80, 0.78, 0.78 |
| | linger 1 ms | 610, 556, 561 | 133, 180, 137 | 0.75, 0.76, 0.82 |
| | linger 5 ms | 648, 512, 588 | 321, 312, 340 | 0.49, 0.47, 0.48 |
| | no cells | 632, 573, 552 | 142, 157, 160 | 0.79, 0.77, 0.76 |
| `log`, 5 | **as it is** | 768, 656, 694 | 17, 19, 18 | 0.98, 0.98, 0.98 |
| | linger 1 ms | 596, 527, 566 | 20, 20, 20 | 0.96, 0.99, 0.97 |
| | linger 5 ms | 804, 694, 662 | 45, 45, 45 | 0.90, 0.88, 0.93 |
| | no cells | 568, 533, 564 | 21, 23, 23 | 0.98, 0.98, 0.98 |
| `log`, 40 | **as it is** | 824, 742, 747 | 112, 119, 118 | 0.73, 0.73, 0.72 |
| | linger 1 ms | 616, 657, 609 | 135, 129, 130 | 0.68, 0.67, 0.72 |
| | linger 5 ms | 736, 717, 694 | 296, 310, 296 | 0.33, 0.53, 0.43 |
| | no cells | 604, 595, 587 | 154, 154, 154 | 0.69, 0.71, 0.72 |

Lingering at best ties on rate, and at 5 ms it makes p99 about two and a half times as long. Its one gain is the
median, which at 5 ms falls from 5 ms (5 writers) or 38 ms (40) to between 1 and 2, because most writes then find the
lock at home.

The reason is that a handoff has little cost left to spread. The next grant leaves with the acknowledgement of the
last record. A holder that stays must instead wait for that acknowledgement to reach its program, and for the
program's next call to come back. So the same writer's next write starts no sooner than another writer's would have.

The cells that come with a grant are worth 23 to 43% more writes. A rotating lock stays near one write for each sync,
whatever its policy, and at 40 writers its fairness is 0.8 or less in runs this short. That is why it is not the
default.

## Records in flight, and spares

These are in the default mode with 40 writers. The first two variants change `IN_FLIGHT_MAX`. The last sends
`Spare::None` always.

| | `manifest`, a second | p99, ms | `log`, a second | p99, ms |
|---|---|---|---|---|
| **two in flight, with spares** | 11,302, 9,360, 9,493 | 7.7, 9.6, 9.7 | 11,521, 9,782, 8,748 | 10.0, 12.3, 13.2 |
| one in flight | 11,456, 9,680, 8,657 | 7.7, 9.8, 10.0 | 13,152, 11,098, 10,090 | 7.0, 8.6, 9.0 |
| four in flight | 10,457, 9,412, 8,817 | 8.4, 9.2, 9.8 | 11,507, 9,717, 9,511 | 9.4, 12.3, 11.9 |
| no spares | 11,250, 10,432, 9,116 | 8.0, 8.6, 10.2 | 12,118, 9,784, 9,384 | 9.4, 10.7, 12.2 |

Four gains nothing. One ties on `manifest` and wins on `log`, by 13 to 15% in every round, and it takes 7 to 17% less
CPU for each operation on both. We left it at two all the same. The second record is there to hide the network's
delay, and to keep bulk data streaming, and these runs had neither. One is worth timing across machines.

It has since become four, for the [studio's peak](../experiments/peak.md). There a record took 10 ms, and a relayed write twice that. With
eight in flight it took 14, though the disks changed in the same run. Four was never timed alone.

The price of spares is inside the noise here: from 4% better with them to 11% worse. They double the cells in a small
record, so a slow network would show more. They stay, since they let three holders decode a record.

None of these three variants makes a difference to [a lone writer](../experiments/lone-writer.md).
