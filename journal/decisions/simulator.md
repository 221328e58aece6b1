# A simulator that can tell when it is blind

Status: current.

The real code in a world of faults, and bugs planted to test the test.

The promises are about what happens when things fail at a bad moment, and real processes reach few such moments.
`crates/sim` runs the real client, server and store from a seed. [docs/TESTING.md](../../docs/TESTING.md) says what it
does, and [bugs-found.md](../bugs/checks/bugs-found.md) what it found. This is why it has its shape.

## One checker for most promises

Durability, exactly-once appends, "whole or absent" and "an error changes nothing" could each have had a checker. All
are instead one question: is there an order of the calls that a plain file system would explain? A call that is cut
short may be left out, but must take effect before it ends, which is "stays as first seen". The final reads are just
more calls. The property test without faults is the same again, with one call at a time.

We could have read the order off the records on the wire, and checked it in linear time. We did not, since the checker
would then share the protocol's ideas, and its mistakes. So it searches. To keep that cheap, every write takes its own
stretch of one random string, and the search never overwrites bytes that some read has yet to show. It counts giving up
as a failure, and no run on the real code has done so. In a profile of 150 seeds no function of the checker reached 0.6%.

## Bursts

A call takes about a millisecond and a lease two seconds. Steady load for the length of several leases would cost tens
of thousands of calls a seed. Calls and faults therefore come together in bursts, with gaps of up to 5 s. A seed averages
210 calls, 27 simulated seconds and 42 ms of one core.

## Planted bugs showed that it was half blind

After the first dozen fixes, 100,000 seeds gave four failures, and we took the simulator for strong. Then we planted 22
bugs and gave each 2,500 seeds. Five were not caught at all. A sixth, accepting records with no grant, was caught only
because a call was slow. All had one thing in common: the next write settles whatever a dead holder left, and the
workload wrote all the time. And nobody was reading in the gaps, which is when leases end.

| Added | For the planted bug |
|---|---|
| Bursts in which one client writes, or none; reads in the gaps; a sole writer | a late record, a late relay, a cache past its lease |
| A second fault for the node that has just been struck | a record or relay that outlives its sender |
| A set that restarts while one client is cut off | granting at once after a restart |
| A dead writer, a forgetful disk and two hidden servers, all at the moment of the news | trusting a restarted server |
| Pruning by a client whose clock has jumped | no floor under pruned receipts |

Two first tries failed. Emptying or rolling back the forgetful disk caught nothing, because that server is then too far
behind to accept the wrong barrier; it has to lose only its last few syncs. And the cut-off client did notice the restart: the
closing of the connections slipped through the partition that began in the same nanosecond.

At 5cfefa9 all 22 were caught, each by a seed that passes without it:

| Planted bug | Seed | Planted bug | Seed |
|---|---|---|---|
| Count a failed sync as done | 0 | Revoke before the lease ends | 329 |
| Acknowledge at four | 1 | Look names up past intents | 335 |
| Consult no receipts | 4 | Repair ignores writes meanwhile | 389 |
| Adopt no earlier barrier | 14 | Raise no floor when pruning | 432 |
| Repair leaves removed items | 20 | Grant at once after a restart | 510 |
| Trust the cache past the lease | 28 | Start a relay after its deadline | 563 |
| Fence no transaction | 68 | Drop a record that may be saved | 1,157 |
| Answer before the sync | 78 | Trust a restarted server | 1,279 |
| Delete open files | 104 | Keep ghosts from old disks | 2,500 |
| Check no cell | 142 | Accept records without a grant | 2,728 |
| Read from four without a barrier | 202 | Overlook a moving ancestor | 5,902 |

Seed 202 is a slow call; that bug first gives a wrong answer at 1,053. The batch in `cargo test` is 1,000 seeds, so it
would miss the last five, and their seeds are kept beside it.

The tuning had a price. Fewer runs are unaimed storms and fewer calls write, so we took seven real fixes out again to see what
that cost. Five were caught, at seeds 87, 7,003, 7,067, 28,372 and 31,138; the last two had first been found at 54 and
1,093, though the code round them has changed as well. The unsynced barrier and the spoiled newer barrier were not caught
in the 12,000 seeds that we gave them. Faults in repair that need a barrier and a lost disk are its weakest ground.

"Overlook a moving ancestor" later ran out of time on a busy machine. It needs two directory moves that cross, and only 3 of
about 26,000 seeds caught it. One seed in 32 now keeps moving two or three directories into each other, and 11 of the first
3,000 catch it, the first being 14. A loop in the tree could also have kept a later move walking round it for ever, with
the simulated clock standing still. That walk now ends. At 383e5c1 all 22 were caught again, the last by seed 4,028.

### A catch that had been luck

Much later "accept records without a grant" survived seeds 0 to 20,000. We guessed that some other rule had made the fence redundant, but the next
20,000 caught it five times. A living holder hears that its grant is revoked and tries again, so its late record does no visible harm. The record must outlive its
sender and the lease, somebody must read without it, and nobody may write before the next look. All five had come from a partition and a crash that happened to strike one client at one record.

That is now a fault of its own, `LastWords`. One storm in 32 gets it on top of its other faults, so all other seeds run as they did. Added alone it gave 2 catches in 3,000
seeds. With a sole writer in most of those storms it gave 8 in 5,000, both measured with one storm in 24.

### Two votes

A dead client's call may land late if the update that decides it was still with a combiner. When renames got [votes](renames.md), any unanswered vote that
touched the call's names was taken for that update, even for an unlink. But a vote decides nothing alone. It now counts only for a rename, if both votes make
that very change, both have left the client, and neither was refused. We tried the rule on 6,000 seeds that did little but rename and crash. Of 1,193 crashed renames with
an unanswered vote on one of their directories it excused 736, and no seed failed. With no excuse at all, 20 of 4,585 did.

## The long runs

Each is 100,000 seeds, the first three from 0, on 16 threads of a shared machine. All have relaying in.

| Code | Failed | |
|---|---|---|
| a159e19 | 4 | two bugs, and one mistake of a check, twice |
| f7de671, after the tuning | 3 | three bugs |
| 5cfefa9 | 0 | 4.5 minutes; 21 million calls; 31 simulated days |
| 4be5bd9 | 0 | fresh seeds, from 100,000 |
| about 2e05874 | 2 | from 200,000: one lost an inode, and one hung |
| 94001fe | 0 | the same seeds, with both fixed |
| 71c2f47 | 2 | from 300,000: two calls over 1 s, [with one cause](../experiments/stalls.md) |
| 3303dae | 0 | only 20,000 seeds, from 600,000 |
| 7ad0938 | 1 | from 1,000,000: [a takeover that waited too long](../bugs/checks/bugs-found.md#a-takeover-waited-for-members-that-it-did-not-have) |
| 613b91c | 0 | the same seeds, with that fixed |
| 7d4f44a | 0 | from 50,000,000, with `LastWords` and the rule for two votes |
| d0dbde1 | 1 | only 80,000 seeds, from 51,000,000: a `per-op` call over 1 s |

What the run at 5cfefa9 reached:

| Path | Times | In runs |
|---|---|---|
| Takeovers | 501,563 | 77,986 |
| on four servers | 246,308 | 44,585 |
| that adopted a barrier | 177,647 | 31,952 |
| that dropped a record | 22,367 | 15,839 |
| Repairs | 622,025 | 78,443 |
| while the inode kept changing | 5,303 | 4,415 |
| Disks that lost their last syncs | 56,351 | 19,521 |
| Disks rolled back | 15,047 | 7,476 |
| Disks emptied | 14,726 | 7,545 |
| Damaged cells mended | 9,811 | 363 |
| Ghosts of deleted inodes erased | 76 | 55 |
| Relays | 1,833,074 | 58,096 |
| that had to be tried again | 142,083 | 26,772 |
| Repeats stopped by a receipt | 37,592 | 22,258 |
| Transactions aborted by others | 67,643 | 33,495 |
| Looks past an intent | 18,619 | 5,236 |
| Calls that failed as unknown, or died with their client | 14,049 and 142,287 | 8,892 and 32,965 |

**With the one transaction protocol,** seeds 0 to 99,999 ran at 4b8e2bb, and 99,992 passed. Seed 94038 has [a call of just over 1 s](holding-names.md) among 38 clients that lock for each operation.
Seven runs ended, but the search for an order of their calls did not within 280 s, so they are neither passed nor failed: 39818, 44390, 75294, 88010, 90574, 90798 and 96706. All seven are storms of faults
among many clients. The checker has [since been mended](../bugs/checks/undecided-histories.md), and passes all seven.
