# What homes and leases cost, in requests and in time

The claims about homes and leases as tests, the ones that were false, and the figures.

Somebody who had not written [homes](../decisions/homes.md) or [read leases](../decisions/read-leases.md) turned each claim about them into a test. All times here are simulated.

Each mount in the tests reads ten times a second, a message takes up to 0.4 ms, and a sync up to 1 ms. The servers take no time over a message, so the cost of sending 600 recalls is not in these figures.

| Claim | As first built | Now |
|---|---|---|
| A change completes within 1 s when 600 mounts hold its lease | 5-21 ms | 6-19 ms |
| The same when 50 are paused, dead or cut off | **1.16 s** for an unlink | 0.37-0.60 s |
| The same when another mount is paused every 0.1 s | **up to 1.7 s** for a rename | up to 0.70 s |
| A hot write recalls nothing, and lost readers cannot delay it | **314 recalls, 0.50 s** | none, 6 ms |
| A lost home's work moves within 1 s | 0.64 s | 0.63 s |
| Restarting every server in turn causes no stampede | One request for each lost lease. After a power cut, **3.3 s** for a pass over 120 files | The same requests, and 0.75 s at most. |
| A lone writer takes the lock, and gives it up within 1 s | At its fourth write; within 9 ms | The same |
| The lock does not flap | **up to 48 moves a minute** | none after the first three, or one for each visit if visits are 10 s apart or more |
| An idle mount sends no renewals | None. A busy one sends about 3 a second to each home | The same |
| A lessee takes bounded memory | **2.8 times** the limit, with names of 255 bytes | 1.7 times |

## The steps of a transaction waited in turn

An unlink or a rename changes several leased inodes, one after another. We expected that to be harmless, because a silent mount's deadlines at all homes pass together. That is true of
a mount that is dead, but not of one that is lost during the first step, nor of one that can send and not hear. Such a **deaf** mount goes on asking, and each answer that it never gets extends its deadline as the home sees it.

- No renewal now outlasts an unanswered recall. So a deaf mount has one deadline at each home, however often it asks.
- An intent that has waited 0.1 s has the leases on the transaction's other inodes recalled meanwhile. Sending those recalls with every transaction would save the 0.1 s, and cost each
  transaction a request for each inode. Our first version recalled only on the inodes that come later in the order of visits. That left out the two directories of a rename, which vote last wherever they stand, and took 1.3 s.

A deaf mount can still delay separate changes at different homes, by 0.6 s each.

## A deaf reader delayed hot writes

It took its home for dead, and sent its reads to the next. That server took the lock, so the usual home had to recall every lease on the stable part, and wait for the paused readers. A client that hears nobody now stays with the usual home.

A reader that has lost only its path to the home does have to use the next, and the lock then moves between the two at each of its reads. With 100 readers that made 3,120 recalls in 5 s, and
a write waited 0.48 s for a paused one. A home now leases nothing for a second after it has had to hand the lock over, so only the first move recalls anything.

The advice to take a lock had the same effect: the writer's next write waited for the home to recall whatever a past reader still held. The home now recalls first, and advises once that is over.
Rule 11 had the opposite fault. One walk through a directory kept its lock at the home for as long as the walker renewed anything at all there. A walk now counts for 11 s.

## The lock flapped

The home advised the lock after a second without other callers. So anybody who came every 1.5 s moved the lock there and back each time, at some forty messages for half a second of use.

| Moves in the second minute | Before | After |
|---|---|---|
| A steady writer, and a `stat` or a write every 0.5 s | 0 | 0 |
| every 1.05 s; 1.5 s; 3 s; 7 s | 28; 40; 20; 9 | 0 |
| every 12 s; 30 s | 5; 2 | 5; 2 |
| Two writers in turn, five writes each and a rest of 1.2 s | 47 | 0 |
| four writes each, 0.4 s apart | 37 | 0 |

If another client comes within 10 s of the advice, the next advice now takes 10 s without other callers. Always waiting 10 s would be simpler, but would send a lone writer through its home for 10 s after any `ls -l`.
A write of over 256 KiB takes the lock without advice, so a file that is read while it is streamed still moves at each turn.

## Reads waited for a home that was known to be lost

After a power cut the connection stays open for 3 s. Each read under a suspended lease waited 50 ms for a renewal, even once the home was suspected. It now waits only for a home that answers.

## A quick rolling restart of a large library stampeded

A home asks a restarted server for about 1,300 grants a second, and `heal` did not wait for that. With 30,000 leased inodes and a restart every 4 s, the third restart left
most of the other homes' inodes with three grants. It cost 18,640 recalls and 32,640 requests, where 14,000 leases had been lost with the server. With 8 s more between restarts there was no recall.
The guide first asked for a pause of 90 s. Now each server reports how many inodes its home has yet to ask about, and `heal` waits for zero. A home that does not hear
one of its peers reports all its leased inodes, or `heal` could ask before the home had noticed the restart. A test in `failover.rs` restarts all six under 30,000 leases. If it waits only for anti-entropy,
each restart takes 2.1 s and the third recalls 1,636 leases. If it waits for the homes too, each takes up to 5.8 s and none recalls any.

## Homes that are cut off from their peers

A check on real mounts found three delays, and [impaired_homes.rs](../../testing/sim/src/impaired_homes.rs) reproduces each with 40 seeds.

| The slowest call when | Before | After |
|---|---|---|
| A home recovers an inode just after it was cut off from two peers | up to 3.7 s | 0.65 s |
| A home is lost within 3 s of a partition of its own | 1.4-2.1 s | 0.65 s |
| A home is cut off from two to five peers | 1.0-1.1 s | 0.76 s |

**A recovery entry on four servers.** We suspected garbage collection, but that does nothing unless four peers answer. The home itself ran the recovery, for a read that came before it had given up on its two peers.
Those two could not copy the entry, because each heard only three of the four servers that had it. The next leader reached all six, and still waited for the copy. It now recovers again, once for each grant that
took no part in its last recovery. Forbidding the first recovery would not do, because a link can also fail in the middle of one.

**One late pong** stretched a home's own leases to 2 s, for the next 4 s. They now follow the shorter of two round trips that did not overlap.

**A home waited a second** before it gave up on a second peer, as a mount does. A mount gains nothing by giving up, but a home's callers can go to the next home. So a client inside a server now waits only as long as its lease lasts.
At first it always did, and `crowd.rs` caught that: with one server down, a hiccup of 0.6 s at another failed 16 log entries, although no other home could have done better. The shorter wait now applies only if the peers fell silent together.

The last two changes could have made an overload worse. These are the routines completed in the overload tests of `crowd.rs`, in thousands, for three seeds:

| Test | Before | After |
|---|---|---|
| A long overload | 22.5-24.3 | 23.0-25.4 |
| Requests that are late again and again | 43.4-47.1 | 43.3-47.3 |
| A crowd that swamps one home | 31.3-32.5 | 29.7-32.6 |
| No healthy lease ends | 6.45-6.53 | 6.25-6.51 |

## Budgets

[The table of budgets](../decisions/simulator.md#budgets-and-times) has the counts. Two are over one request, and stay so. A subdirectory has its own home, so only that home can give its attributes. The same request brings the names
in it, which a walk needs next. And a long listing comes in pages. Two more were wrong, and are mended:

- A lookup brought no attributes of a file whose lock had once gone to a client, because that client might be the caller. The home now remembers whom it advised.
- The follow-up to a creator's lookup of its own new file took that file's lock from it.

## Overload

The [old test of overload](../decisions/overload.md) failed as soon as there were homes. It has 60 clients with 960 programs, on servers that take 1 ms over each message. Of the 240 programs
that create a file, write it and move it, 104 had not done so once after 120 s.

A file has its directory's home, so one server led the log of every new file. That is about a hundred messages for each, which the clients used to share among them. Its pongs took 0.9 s and
the others' 0.1 s. Requests were late there, intents outlasted their grace period, and a third of the creates were aborted and began again.

| In 120 s | Seeds | Files published | Appends | Seeds on which a program starved |
|---|---|---|---|---|
| Before homes | 1 | 1,504 | 9,281 | 0 |
| With homes | 3 | 10-162 | 9,900-12,900 | 3 |
| A call is held back only by the queue at its own home | 3 | 79-315 | 16,600-17,600 | 3 |
| The creator locks a new inode while the set is overloaded | 3 | 118-377 | 10,800-13,000 | 3 |
| The creator always locks a new inode | 8 | 507-1,010 | 12,600-14,200 | 1 |
| **That, and a call is held back only by its own home** | 8 | 959-1,435 | 14,200-17,000 | 0 |

We first blamed the grace period of intents, which follows the fifth quickest server and so overlooks a swamped home. Letting it follow the slowest changed nothing beyond the noise, and nor did
letting a late commit skip its pause. Both went.
