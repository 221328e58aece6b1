# Checking read leases before building them

Read leases, with time as only an order, and fifteen ways to a stale answer.

A read lease lets a mount answer from its cache while only the inode's home knows that it may. The home can die, lose its
grants or lose its connection to the mount at any moment, and the other five servers will then give the lock to a writer.
So the rules were [modelled](../../testing/model/src/read_leases.rs) first. The model has one promise: no mount answers
from a lease on data that has changed.

## Time without clocks

The rules are about deadlines, and a model with clocks would have too many states. But a renewal lasts until the fourth
latest of the home's six session leases. So it is enough to note on which session leases a renewal rests, and to let each of
those end at any time. The renewal is in force while four are left. A lease that no server waits for never ends, which is
the worst case, and is how a fixed length or a server that grants too soon shows up.

## Each rule is needed

The tests weaken one rule at a time, and require a stale answer. This table has the fewest faults with which the search finds
one. A fault is a restart, a replaced drive or a broken connection. An expiry is not a fault, so **nine of these need only a slow home or mount.**

| Rule | Weakening | Faults | Steps |
|---|---|---:|---:|
| 1 | A renewal has a fixed length | 0 | 14 |
| 1 | It lasts until the third latest session lease | 0 | 14 |
| 2 | A lease is given under three grants | 0 | 11 |
| 2 | A new lease runs under the earlier deadline | 1 | 17 |
| 3 | A renewal overtakes a recall | 0 | 13 |
| 4 | Leases last into a new session | 1 | 13 |
| 5 | The home renews before it recalls, after a lost quorum | 0 | 16 |
| 5 | The home locks again without recalling | 0 | 17 |
| 6 | A late answer counts for a newer recall | 0 | 15 |
| 6 | A closed connection ends leases | 1 | 10 |
| 7 | The home writes once its recalls are sent | 0 | 10 |
| 7 | A home without a quorum releases at once | 0 | 12 |
| 8 | A new session frees the old one's grants | 1 | 9 |
| 8 | A server grants at once after a restart | 1 | 13 |
| 8 | A server grants at once on a new drive | 1 | 13 |

**A wrong guess.** We expected a sixteenth: a home that counts expired grants among the four under which it gives a lease.
With one mount and up to three faults the search found no stale answer. If a writer has come and gone, five of the home's
session leases had ended. The renewal that goes with the lease is then void, unless the home has renewed some of them, and
a server tells of a revoked grant before it renews. The rule still says "unexpired", which is what a lock holder counts anyway.

## What was searched

Every search holds. The first two are tests, and take about 5 s with the fifteen weakenings. The others are run by
`cargo run --release -p sixfold-model readleases`. The times are for eight threads of a busy machine.

| Mounts | Messages in flight to each | Faults | States | Seconds |
|---:|---:|---:|---:|---:|
| 1 | 4 | 2 | 801,214 | 1 |
| 2 | 2 | 0 | 145,040 | under 1 |
| 1 | 4 | any number | 4,051,318 | 7 |
| 2 | 2 | 1 | 6,369,408 | 5 to 8 |

## What the model leaves out

- Durations and the drift of clocks. It says nothing about how long a failover or a recall takes.
- The parts of an inode, a second inode under the same deadline, transactions and the kernel's caches.
- The rules that only shorten delays: what is not leased, and the refusal to renew a mount that has ignored a recall.
- The log. A write is one step, taken by whoever has five grants.
- The code. Nothing but a reader checks that the code follows the model.
