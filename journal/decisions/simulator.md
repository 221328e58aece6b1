# A simulator that can tell when it is blind

Status: current.

The real code in a world of faults, and bugs planted to test the test.

The promises are about what happens when things fail at a bad moment, and real processes reach few such moments.
`crates/sim` runs the real client, server and store from a seed. [docs/contributing.md](../../docs/contributing.md) says what it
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

## The simulator in detail

As of 01f28ed8.

`testing/sim` runs the production client, server and store on one thread, with a simulated network, clocks
and disks. A seed decides everything, so a failure replays exactly on the same code.

```sh
cargo test -p sixfold-sim                                     # 1,000 seeds, those that once failed, and the checkers' own tests
cargo run --release -p sixfold-sim -- --seeds 0..100000       # on all cores; counts how often each rare path was taken
cargo run --release -p sixfold-sim -- --seed 7                # the plan, the faults and every call
cargo run --release -p sixfold-sim -- --seed 7 --detail messages
cargo run --release -p sixfold-sim -- --seeds 0..100000 --runs leases   # only the short runs about read leases, for every seed
cargo run --release -p sixfold-sim -- --seeds 0..100000 --runs names    # only the runs about contended names
cargo run --release -p sixfold-sim -- --seeds 0..100000 --runs limps    # a run in which servers limp, which no seed draws by itself
cargo run --release -p sixfold-sim -- --seeds 0..10000 --runs upgrades  # likewise, a storm during which the level is raised
```

The program is `target/release/sixfold-sim`. It needs no other file, so ranges of seeds can be shared among machines. It exits with 1 if a seed fails.

In a trace the servers are nodes 0 to 5 (or 11), and the clients follow. `#4=8589934592` is the workload's
fourth inode, and its id.

The tests in `impaired_homes.rs` time the calls on a file whose home is cut off from some of its peers, or has just been.

Those in `farm/limping.rs` time a mixed load while one server is slow, loses packets, has a hung disk or is half cut off. No call may take a second, and the p99 may at most double.

In the seeds nothing queues. The tests in `crowd.rs` put hundreds of programs on servers that take time over each message, or
whose disks are slow, and check that [an overload](overload.md) fails no call.

### What a seed does

It draws one or two sets, two to four clients in any mix of locking modes, up to three tasks on each, and a
few kinds of call. Those write, append, truncate, punch, read and stat a few shared files; or they create,
link, unlink and rename a few names in a small tree, clear its directories, and keep unlinked files open. One seed in 32 also moves
two or three directories into each other, and one in 8 keeps changing the root's names while clients read its group under a read lease and change it.

One seed in 6 has a further run on one shared file, in which three programs on each client also take, test and free `fcntl` and `flock` locks.
Its faults last long enough for locks to be lost, and a client that comes back has its changes race with its unlocks.

One seed in 8 adds two runs in which programs **wait for file locks**, and `--runs waits` makes only these. One is like the run above, with waits that are interrupted after
anything from 0.1 ms to 8 s. In the other, programs join a queue one by one and wait as long as it takes, while the home or a client is lost, or the holder upgrades or waits for
another reader. They must be served in order, within 1 s of losing the home and 10 s of losing a client, and no other client's call may fail.

One seed in 8 adds a run in which ordinary users change names while root changes the directories' modes. The reference has its own
rules of permission, so a wrong grant or a wrong denial is a history that cannot be put in order.

A seed also draws a scenario, which sets what each call is owed:

| Scenario | Faults | A call must |
|---|---|---|
| Sequential | none; one call at a time, from any client | succeed within 1 s |
| Calm | none | succeed within 1 s |
| Lost server | one crashes, pauses, is cut off or loses its disk, and comes back | succeed within 1 s |
| Lost server and connection | a second run of one such seed in four, in which a connection to another server also dies unnoticed | succeed within 1.5 s |
| Long outage | a second run of three such seeds in eight, in which the server stays away until the clients have gone and all garbage is collected | succeed within 1 s |
| Lost holder | one client is lost in the middle of sending a log entry | succeed within 10 s, on the others |
| Lost pair | two servers in the middle of a log entry, and perhaps the writer | succeed if it only reads |
| Storm | a few of those below, again and again | end within 60 s |

- **Network:** partitions, one-way and patchy ones too; stalls; breaks that lose any suffix, and that an end
  notices late or never. In one storm of 32, what a node sent just before it died also arrives after its leases have ended.
- **Machines:** pauses, crashes and power cuts, also between two sends of one batch; two, three or all six servers
  at once; wall clocks that jump by up to a year. Monotonic clocks always differ in origin and a little in rate. Only the runs about read leases let them differ by the 3% that the protocol allows.
- **Disks:** slow, full, failing to sync, tearing unsynced writes. One server of a set at a time may also lose
  what it had synced: its last few syncs, everything since an old copy, everything, or random bits.

One seed in four then adds one of two short runs:

- In a **contest**, two to four clients append to one file as fast as they can. Every machine's wall clock may be off by up to a year, and some
  servers may have just restarted. In half the contests three more clients send the earliest or the latest possible ticket.
- In a **brief cut**, a client is cut off for 4 to 5.5 s during an unlink, link or rename, while another removes the file. Its call must not fail.

One seed in 8 adds a run **beyond the fault budget**. Two to six servers start on empty or old folders in the middle of writes; or five old
folders take writes without the sixth server; or three go back in time unnoticed; or three or four are lost for good. No call may get a wrong
answer meanwhile, and everything acknowledged must be there once the right folders are back. After an unnoticed rollback, a deleted inode whose first log entry was still prepared
on all three old folders [may come back](../bugs/checks/bugs-found.md#a-deleted-file-that-three-rolled-back-stores-bring-back), without a name.

In [`backups.rs`](../../testing/sim/src/stuck_garbage/backups.rs), disks are backed up at random moments during faults. All files are then deleted, and five or six disks go back one after another,
within one quarantine. Each must heal, and nothing may come back. [A model](../../testing/model/src/lives.rs) checks the same rules for any number of such disks.

One seed in 32 adds a run with a store that has **diverged**. It must catch up unasked if it was restored twice, or was found out only after a second disk had gone back.
If it is the first right folder to return after a fork, it must wait for the others.

### Read leases

Clients use homes and [read leases](../../docs/design/read-leases.md) in most runs. But a stale answer needs a lease in use, a fault on the right connections, a change and a read, all
within 0.6 s, and a storm seldom lines those up. So one seed in four adds two short runs. In three of four, each machine's monotonic clock is either right or 3% fast.

The first has eight rounds. In each, clients keep reading one thing: a file's contents, the permissions of a file or a directory, or one name. Other changes may keep the inode from being
leased whole. A few faults strike one reader and its home, before or during a change by any client, and every client reads the moment that the change returns. The history must be linearizable.

- Either one is paused or cut off, the home crashes or loses power, or all six servers restart unseen.
- The two reach only each other, the home loses some of its peers, or one of the two cannot hear the other.
- The connection between the two breaks, or those between the home and its peers do.

The second run has no wrong answer to find. It counts messages and times calls, in one of six scripts:

| Script | Rule | What must hold |
|---|---|---|
| A file never changes | 10 | Its reader forwards nothing, renews at most five times a second, and sends no renewal while idle |
| A file keeps changing | 9 | Its writes recall nothing |
| A reader is lost | 10 | A write waits for 0.8 s at most |
| The home is lost | 10 | A write waits for 1 s at most |
| A reader renews, but answers no recall | 6 | Only the first write waits |
| One client keeps changing a directory | 11 | Another walks through it without a request |

The counts named `leases.` are taken from the messages on the network. They show that the seeds reach each kind of lease, follow-ups, leases that are revived, recalls that
run out, renewals that are refused, and changes of home. `tests/seeds.rs` fails if its batch misses one.

### Contended names

The other runs spread their calls over a dozen names, so a [name's queue](../../docs/design/transactions.md#a-popular-name) is seldom two long. So one seed in four adds one of two runs with 3 to 40 clients,
in any mix of locking modes.

- In three of four, up to ten programs at a time publish files over two popular names, from the same directory and from others. Among them are lookups, unlinks, creates, hard links, crossing renames,
  exchanges, crossing directory moves, `rmdir` against creates, sticky directories and `chmod`. A third of these runs have no faults, and may have file locks. In most of the rest, clients crash, pause and are cut off in the middle of their votes.
- In the fourth, every client replaces one name four times, as fast as it can, while two also look it up. In half of these, up to three clients and one server are lost meanwhile.

Without faults every call must succeed within 1 s, and no transaction may be aborted, since only a deadlock could cause that. The tests in `contended_names.rs` have forty replacers: no client may be passed by
more than 80 others' replaces, also among eager holders. Through a home they must take fewer of the directory's log entries than there are replaces, and no lookup may take 20 ms.

### What is checked

- **Linearizability**, against a reference file system. A call that was cut short is whole or absent, and cannot take effect after it has
  failed. After any other error nothing has changed. So an append shows exactly once. A call whose client died may take effect later only if
  its own write or commit had been forwarded and not answered, and then only until that forwarded request's deadline. The vote of one of two deciders
  counts only if the other's had been sent too, and neither was refused.
- **File locks**, in the same search. Two programs hold conflicting locks only if a fault excuses the first, and no change from its machine takes
  effect after that until it has unlocked everything. A conflict is the lowest. Ten seconds after the programs have unlocked or died, no lock is left.
  The tests in `uncommitted_unlocks.rs` cut a client off from two to six servers for good, and time the wait of another.
- **No acknowledgement** unless five servers were heard from during the call.
- **Fairness:** in a contest no honest client gets more than about one and a half times another's turns, or waits over 1 s.
- **Progress:** 5 s after the last fault, every client can write and create.
- **Garbage collection during an outage:** five servers collect everything but tombstones, and then ask each other about no inode for two minutes.
  The tests in `outage.rs` do the same with 120,000 tombstones, open files that have no name, and file locks.
- **Healing:** with the clients gone, the servers come to hold six equal copies of one tree within 90 s, with no
  orphan, loop, wrong link count, intent, tombstone or leaked inode.
- **Durability:** a new client then reads everything, and another does so with two servers of each set down.

It does not cover the mount, real sockets, the real disk, symlinks, timestamps, or files and directories too
large for one call.

### Budgets and times

`tests/round_trips` has a network that moves in lockstep, so that requests, round trips and syncs in series can be counted exactly. Its `budgets.rs` makes
the calls that the mount makes, and `crates/sixfold/tests/cluster/budgets.rs` counts the first seven rows again on real mounts, by their metrics. Renewals and the walk to the directory are left out.

| | Requests from the mount | Syncs in series |
|---|---|---|
| A cold lookup of a file, with its attributes | 1 | 0 |
| The contents of a cold file of up to 128 KiB | 1 | 0 |
| Opening and reading a cold file of up to 128 KiB, with its lookup | 1 | 0 |
| A listing of up to 256 files, with their attributes | 1 | 0 |
| Any look again, unchanged, or at a name or attributes that the mount itself has changed | 0 | 0 |
| Opening a hot file for writing | 1 | 0 |
| A cold walk down directories that each hold only the next | 1 | 0 |
| A write under the mount's own lock | one round trip to the six | 1 |
| Any other small write | 1, and a hot one recalls nothing | 1 |
| A file lock that is free, or an unlock that also hands the lock on | 1 | 1 |
| A wait for a file lock | 2, and 1 more every 2 s | 1, to join the queue |
| A cold lookup of a subdirectory | 1 to its own home, and 1 more if its parent has over 500 entries or keeps changing | 0 |
| A listing of 1,000 files, with their attributes | 5, and 1 more for each subdirectory | 0 |

`name_budgets.rs` counts the changes of names, after the kernel's lookups. The mount drives each transaction, so it sends a request for each inode, or six for an inode whose lock it has.
The log entries include those after the call has returned, but not the one that deletes a victim.

| | Syncs in series | Log entries | Round trips, with the locks at the homes | Requests | Round trips, with all the locks | Requests |
|---|---|---|---|---|---|---|
| create | 1 | 4 | 2 | 3, or 13 soon after another | 1 | 18 |
| mkdir | 1 | 4 | 2 | 13 | 2 | 24 |
| link | 2 | 3 | 3 | 4 | 2 | 12 |
| unlink | 1 | 4 | 1 | 2 | 1 | 12 |
| rmdir | 1 | 4 | 1 | 2 | 1 | 12 |
| rename within a directory | 2 | 3 | 2 | 2 | 2 | 12 |
| replace within a directory | 2 | 5 | 2 | 3 | 2 | 18 |
| rename between directories | 2 | 5 | 2 | 3 | 2 | 18 |
| replace from another directory | 2 | 7 | 2 | 4 | 2 | 24 |
| move of a directory | 2 | 5 | 2 | 3 | 2 | 18 |

The tests in `src/farm` put up to 600 mounts on one set, and print their figures with `--show-output`. [journal/experiments/lease-timing.md](../experiments/lease-timing.md) has those.

| File | What must hold |
|---|---|
| `recalls.rs` | Each kind of change takes under 1 s when its readers are paused, dead or cut off, together or one after another. A hot write waits for none of them. An idle mount renews nothing |
| `failover.rs` | No call takes 1 s when a home is lost. With 1,200 leased inodes, restarting each server in turn costs one request for each lease that the server had given, and no recall. If the next restart does not wait until every mount has the last server back, it costs at most two |
| `contended_names.rs`, `mixes.rs` | With no fault, no call takes 1 s when forty mounts want one name or one directory, in mixes of calls and locking modes that are drawn at random |
| `relays.rs` | A mount that reaches five servers writes and creates, whichever links between the servers are broken, and cannot forge what it relays |
| `unsound_fifth.rs` | No change fails when the home or the mount misses one server, and another server's disk is full or hangs |
| `lock_moves.rs` | A mount that changes an inode alone takes its lock, keeps it, and gives it up at once. Periodic visitors, and writers that take turns, do not make the lock flap |

`round_trips/hostile_lessee.rs` has a client that renews all the time and answers no recall. It may delay only one write, and its leases must fit in twice the home's limit, by the allocator's count.

### A hostile peer

About one seed in eight has a further run with no faults, in which the holder of a read-only, client, admin or server credential makes 300
moves beside the honest clients. It makes up requests of every kind with numbers and lengths at their limits, writes log entries with any
metadata, replays honest requests in their senders' names, and floods one server with sessions, locks, open references, versions or forwarded requests. It writes
only to inodes of its own, since a writer [may ruin any inode](../../docs/security.md#what-a-writer-is-trusted-with).

Every honest call must succeed within 10 s, and the checks above apply to the honest inodes. The servers run with small limits, and
what they keep must stay within three times those. In every run, hostile or not, no honest request may be refused.

Three scripts go with it. One has honest clients use the inodes that the attacker ruins, and demands only that nothing crashes.
One floods a server with forwarded operations, and weighs the heap by the allocator instead of by the server's own
estimates. In the third, the attacker has a server's credential and lies about its peers. That may stop the set, but no server may crash,
and all the data must be there after a salvage.

### Do the checks catch bugs?

The code has switches for deliberate bugs, such as acknowledging at four or trusting a restarted server. A debug build
has the bug that `SIXFOLD_PLANTED_BUG` names. A release build has none of their code.

```rust
entry.synced() >= unless_planted!(WRITE_QUORUM, "acknowledge-at-four", 4)
```

```sh
scripts/planted-bugs            # all of them, as ./check long does
scripts/planted-bugs lease-07   # those with this in their names
```

One of the first 20,000 seeds must catch each bug, and pass without it. A name that begins with `lease-`, `transaction-` or
`queue-` must be caught by the runs about read leases, contended names or waits for file locks. Its number is that of the
rule that it breaks. Where a race is too rare for the seeds, [a list](../../testing/sim/staged-bugs.toml) names the test that stages it.

Rule 7 of read leases also forbids a lease on what has an intent, and no planted bug stands for that. The client's copy shows the intent and sends the read back to the home,
so 1,500 and more runs without that check gave no wrong answer.

### When a seed fails

Fix the system, not the seed. Add the seed to `tests/seeds.rs`, and the cause to
[journal/bugs](../bugs). Any change to the code shifts the timing of every run, so a
seed that passes after a fix proves little by itself: run a large range too.
