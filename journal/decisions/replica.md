# The replica, apart from the server

Status: current.

Splitting the server into parts and into two crates, what that cost, and a salvage that left files unanswerable.

## The problem

A server was one struct, `Core`, with about thirty fields that every file could write, and `impl Core` blocks in fifteen files. Its
healing tasks locked that struct and took what they liked. They ran on a whole file-system client, so the code that keeps copies of a
log depended on the code that renames files. Nothing was asserted, and a lock that was held too long left no line in any log.

## What we did

`crates/replica` depends on `protocol` and `store` only. `Node` routes requests and orders the work of types with private state:
`Sessions`, `LockTable`, `Acceptor`, `Reads`, `Quotas`, `Room`, `DiskJobs`, `Peering` and `Backlog`. `crates/server` adds the executor,
the rules of garbage collection, and the threads.

We weighed the alternatives on paper, and built only the last column.

| Question | Turned down | Chosen |
|---|---|---|
| How a part gets what it needs | Every argument by itself: accepting an entry would take ten. Events between the parts: that changes the order of replies, and loses the check below | One borrowed `Context`, in which sessions and peering are read-only |
| How repair reaches its peers | A third client in each server, of the log crate alone: more connections, and a dependency for the sake of five methods | A trait with those five methods, `Peers` |
| Where to cut garbage collection | Move all of it to `server`, which would make much of the replica's inside public | The replica keeps the queue of unsettled inodes. A trait with three methods says what two inspections mean |
| When to log a slow wait | When it ends: a client leaves a lock's queue after a second, and by then the holder may be gone too | On the tick, once, when the wait passes half a second |

It was one rewrite and not a series of steps. The fingerprints of 400 simulated seeds were equal before and after, at the first try.

The rule for accepting an entry now returns the reason why it may not, and the line about a slow entry prints that reason. So the
explanation cannot drift from the rule. On a real cluster we stopped a mount that held a lock. The server that we read named that mount,
its recall and its last ping, and the waiting mount's own line named the servers.

## What it cost

**The code grew, which it was meant not to.** The two crates had 4,576 lines at a0f408f and 5,866 at 040ee05, or 3,922 and 4,899
without comments and blank lines. We estimate that the slow-request lines and the assertions are 280 of those. The rest is the price of privacy: accessors,
longer signatures, two traits, and `Local`, the healing tasks' view of their server. We had expected the parts to pay for themselves. They
did not, because this step removed no mechanism from the server. We did not time the change.

`Local` has about 25 methods, so it is less narrow than we wanted. It does keep healing from granting, accepting or replying.

## Assertions

Every WAL record passes one function. It asserts that the record suits the copy, that no promise and no whole copy's committed version
goes back, and that only a tombstone or a quarantined copy is erased. Where a copy is shown, its prepared entries must be one chain, each
fragment must have a version, and an exclusive grant must be the only one. None fired in 4,000 seeds, or in 7,937 random inputs to the
`requests` fuzzer, in which a peer told 227,039 lies. That run had no coverage guidance.

An assertion can hide a planted bug from the checker that it was planted for. `erase-without-a-quarantine` would now stop at one, so it
quarantines and then erases. We ran it and two others whose edits had changed, and the checkers caught them at seeds 71, 8 and 78.

## An older bug that those seeds found

Seed 2813 at 040ee05 failed: a `stat` never returned. Four servers had old folders, with a file that the two intact stores had deleted and
forgotten. The salvage put all four copies in quarantine. Such a copy counts for nothing, so only two servers could say that the file was
gone, and a read needs four. The quarantine would never have ended either, because that takes three peers with no trace of the inode.

We could have shown a quarantined copy as absent. But three unnoticed old folders would then turn a stall into a wrong answer, which is
what the quarantine is there to prevent. So in a salvage, a store that is *known* to be old now erases such a copy. That seed passes with
the change. A new test stages the case, and failed without it. That erasing later cost data, and [was replaced](salvage.md#writing-off-instead-of-erasing).

## Log entries in detail

As of 01f28ed8.

A log entry has a **version**: an epoch, which only [recovery](../../docs/design/log.md#recovery) raises, a sequence number, and the id of the
leader's lock term. The entry also names the version that it builds on, `prev`. It carries the inode's whole metadata, the
key-value items that change (directory entries, extended attributes, file locks, cached replies), and one fragment of each stripe that changes.

```
 leader                                  each of six servers
   │ ── Lock ──────────────────────────────────► │   only if the leader does not hold the lock already
   │ ◄─ Granted(replica state) ───────────────── │
   │ ── Append(entry 8, committed: 7) ─────────► │   syncs entry 8, which is now prepared; applies entry 7
   │ ◄─ Accepted(8) ──────────────────────────── │
   │    five have accepted: entry 8 is committed, and write() returns
   │ ── Append(entry 9, committed: 8) ─────────► │   or Committed(8), if no entry follows
```

An entry is **prepared** on a server that has synced it, and **committed** once five servers have. A server applies an
entry only after it hears that the entry is committed. If servers overwrote fragments at once, a leader that died after
three sends would leave three new fragments and three old ones, and neither version of the stripe could be decoded.

An entry sets values and never reads them. So it does no harm to apply one twice, or over a replica that is already partly
newer. Recovery and repair both rely on this.

For each server, an entry names the grant that the leader held there when it made the entry. Those servers are the entry's
**members**. A server accepts an entry only if all of these hold:

| Condition | What it keeps out |
|---|---|
| The named grant still stands, is exclusive, and belongs to the sender's session | A leader that was paused, lost its lock, and has woken up. The grant is a fencing token |
| The entry's epoch is at least the epoch that the server has promised | An entry that a recovery has already ruled on |
| `prev` is the server's last version | A gap or a fork in the log |

The leader sends every entry to all six servers. A server that cannot accept an entry buffers it in memory, and tries again
when `prev` arrives. If the server hears that a buffered entry is committed, it applies the entry without any grant, as a Paxos
learner would. A server that cannot reach a committed version in this way is behind, and [repairs itself](../../docs/design/healing.md#repair).

In every entry, the four servers with data fragments form a ring, and each also gets the next one's fragments, kept only while the entry is
prepared. Any three servers include a part of the ring and never all of it. So they have four fragments between them, and a recovery that finds the entry on three can decode it.

An entry can commit only on its members. So a writer that has five grants waits up to 50 ms for the sixth, unless that server is down, full, or far slower than the rest. One bad disk among the five then holds nothing up. While others wait for the lock, it does so only if one of the five is known to be full or slow.
A server whose disk has hung for 5 s, or has [no reserve left](../../docs/design/store.md#room), is no member while the other five answer and can take entries. If one of those is behind, the writer has it catch up first.

## Repair in detail

As of 01f28ed8.

A server learns that it is behind from news of committed versions, or from **anti-entropy**: a periodic pass in which it compares digests of
(inode, last version) with its peers, bucket by bucket. The buckets that differ are [listed in pages](../../crates/protocol/src/inventory.rs) of at most 2,000 inodes.

A repair begins once four peers agree on a version, or all that can have answered. The server marks its replica as **partial**, so that the mixture of
old and new counts in no quorum. It then copies what differs: items by value, and stripes by version. It takes no lock, so the inode may change
meanwhile. Between two steps the server applies the committed entries that it has buffered, and the next step reads at that version or a later one. The replica is whole again when
the copying is over, and those entries lead from the version at which it began to the newest that any step has read. A server whose disk has no room makes the holes first.

A repair or a pass that keeps failing rests for an eighth of the time for which it has failed, and 4 s at most. A client that needs the repair cuts that short. Otherwise inodes are repaired in the order of their arrival.

A peer answers only once what its answer shows is synced, and an anti-entropy pass ends only once all that it compared is synced.
Otherwise `sixfold heal` could report success for a repair that a power cut then undoes.

## Repair through the leader in detail

As of 01f28ed8.

A server that is cut off from some peers may have fewer than four sources, while a write needs it as its fifth. The leader of that write reaches the server and four others that have the latest version. So it **relays** the repair:

1. Once its writes have waited for 0.3 s, the leader offers to carry the server's questions, and names the servers that are in sync.
2. The server takes the offer only from the holder of its write grant, and only while fewer than four intact, voting peers are in reach. The laggard does not count, since its disk may hang. A store that has lost data takes none.
3. It asks those servers where they stand, and repairs as above if four have a decided version. Each read names exactly that version. The leader needs no lock to carry a question, so the repair goes on after the lock term.

A source signs each answer, together with the inode and the question, with its credential's key. The server takes an answer only under the unrevoked certificate of the very peer that it asked. So the leader can withhold answers, but cannot forge or swap them.
It does choose whom the server hears, so a relay never confirms, discards, restores or deletes a copy.
A server that has enough peers takes an offer only as a hint. If it names four sources besides the laggard, the server stops waiting for the laggard's answers about that inode.
A mount that misses a server, and has waited 2 s for another to catch up, forwards its writes at any size. The home may reach five that are in sync.

## Ruined inodes in detail

As of 01f28ed8.

A faulty writer can **ruin** an inode, so that fewer than four servers have its newest committed version, or no recovery can settle its prepared entries. A pass goes on without such an inode once it has
failed on it for 20 s, during which all five peers were intact, answered, and committed nothing new, and all six servers had room and reached each other. Otherwise the pass waits, since a missing peer may have the fourth
fragment, and a full disk can keep a sound entry unsettled. The time grows under overload, and a prepared entry gets the further minute that a slow writer may take. A store that has lost data
and cannot copy the committed version marks its replica as partial first. Repair keeps trying, and `sixfold status` names the inode.
A salvage ends a disagreement about what is committed: it keeps the newest version, or writes the inode off if two complete stores have never had it.
A store that has a commit which three intact peers lack discards it if those peers cannot have lost it, and four peers agree on another version. The commit must be newer than a pass in which the store was nowhere ahead of them.
Each must have kept running since, or have restarted with all the WAL batches that it had synced when it answered a greeting that was sent after the commit arrived.
Otherwise it keeps that copy. It still catches up with the rest, if all five peers are intact and it has not diverged.

## Garbage collection in detail

As of 01f28ed8.

An inode is **unsettled** while there is something that its client should still do. If that lasts, the servers finish what the client left behind: an uncommitted tail, intents and transaction records, a dead client's file locks, and inodes that have no name and that nobody has open.

Some of that work can never finish, because a faulty writer can ruin an inode and name it in any number of intents. So an inode gets a turn of 50 ms, 32 inodes at a time, and work that
outlasts its turn [goes on in the background](../bugs/healing/ruined-inodes.md). The steps on one inode run side by side, and none is begun again while it is under way. A read-only set runs only the recoveries.
The calls that finish transactions are [limited](../../crates/server/src/gc/allowance.rs) for each inode and in all, and inodes on which they have failed before get only a part of that limit.
Four peers must answer first, and only a deletion waits long for a fifth that is in reach. The servers try in the order in which they are the inode's home, and a nameless inode is deleted by that server's home, which usually has the lock already.

An `open` is told to the servers with the next ping. So an inode without a name is deleted only when every client has pinged late enough to have told of an `open` within 0.75 s of its lookup.
A slower `open` checks that the file still has a name. A client whose lookup is itself slower repeats it under an open reference to each set's counter. While it has that, its pings do not count here, for a minute at most.

A deleted inode leaves a **tombstone**. A server erases it only when all five peers answer that they have the tombstone too, or no trace of the inode. While a
peer is down, tombstones therefore [wait on disk](../bugs/healing/long-outages.md), where they cost no work.
