# Request ids and lock queues without a wall clock

Status: current.

Request ids, the floor, the fence and lock queues without a wall clock.

## The problem

One type, a wall time and a client id, was a request's id, a transaction's id and a ticket in a lock's queue. So that a slow clock
won no advantage, a client moved its own time up to any that it met in a recall, a floor or a fence. Outside testing found two results.

- A read-only client asked for a shared lock with the greatest possible time. The holder was recalled with that ticket and took the time over.
  From then on all its requests had one id, each relayed write matched the first one's receipt, and 1 of 500 acknowledged appends survived.
- A mount whose clock was 5 s ahead got 6 turns at a lock to the others' 3,500.

We wrote the simulator's [contest](../../testing/sim/src/run/contest.rs) and ran it on the old code, 44b5a01:

| Contest | Runs that failed | How |
|---|---|---|
| Wrong wall clocks | 16 of 20 | Turns such as 7, 66, 5 and 82 |
| Three clients send the latest ticket | 10 of 10 | 7 had appends that no order explains; another had turns of 1, 53, 53 and 53 |
| Three clients send the earliest ticket | 10 of 10 | An honest append waited over 1 s |

Reading the code showed two relatives, which tests then confirmed. One abort with the greatest time fenced off a directory for good. And a
holder that answered each recall with a yield got its grant straight back with a fresh recall timer, so it could keep a lock for ever.

## Ids

An id is now a client and a counter. Nothing moves the counter but its client, and a call keeps its id until it is answered. That took the
time away from three things that had relied on it. The options below were weighed by reasoning; we built only the ones chosen.

## The floor

Pruning must never let a retry run twice.

| Option | Why not |
|---|---|
| A low-water mark for each client | It is the receipt itself. It can never be dropped, so an inode grows with every mount that has ever written it |
| Prune after two minutes on a steady clock, and stop retrying sooner | Exactly-once would rest on timing, and a virtual machine's steady clock can stand still. No holder may stay long enough to measure the time |
| Count prunes, and fail a retry that has seen an older count | Every prune would fail all retries under way, though their receipts were kept |

We chose the inode's own log. A receipt notes the sequence number of the record that wrote it, and an update names a saved record from before its
first try. [The protocol](../../docs/design/log.md#exactly-once) has the rule. Three details matter.

- **The named record must not change while a call is in doubt.** The model of relays has this as a flaw, and finds a double append.
- **Age in records is no measure of time.** A hot file can write 8,192 records in a few seconds, which is less than a client may be cut off. So the
  newest 1,024 receipts always stay. A retry fails as unknown only if more than 1,024 other clients have written the inode since its client last heard of it.
  The price is that a busy inode keeps that many receipts for good.
- **A client that knows nothing of an inode names no record.** Our first thought was to name record 0. But if that relay is lost on an inode that has ever been
  pruned, nothing can tell whether it ran, and the program gets `EIO`. A relay that names none is never run, so losing it leaves no doubt. It costs a round trip,
  which a mount seldom pays, because the answer to its lookup or `stat` names a record.

One receipt now holds 16,384 outcomes at most, so a client that never confirms cannot grow it without end.

## The fence

| Option | Why not |
|---|---|
| A watermark on each client's counter | One abort with the greatest counter fences that client for good. The list grows, and pruning it needs a second rule |
| A short list of aborted ids | It needs the same second rule when it is full |
| Count aborts, and commit only under the present count | Each abort would refuse every transaction under way, and a count read from an unsaved record could come round again |

So the fence too is a place in the decider's log. A transaction names a saved record that it had seen there, in its intents and in its commit. An abort
raises the fence just past that record, so it refuses only transactions that are as old or older, as before. The fence cannot pass the log's own end, and a server
refuses a record in which the floor or the fence does. A client with an old view of a directory pays one retry after an abort there.

## Tickets

A ticket must give one order on six servers, or clients that each hold some grants wait for each other.

| Option | Why not |
|---|---|
| Order of arrival at each server | The orders differ. Splits would be settled by a timer, on the path of every handoff |
| A Lamport clock among the clients | Whoever adopts a peer's number can be pushed to the limit. A bound on each step fails when a restarted server has no base |
| The last record that the client saw | Readers write no record, so they tie, and a client with no cache always goes first |
| Servers propose numbers and the client picks the greatest | One more round trip for every contended lock |
| A shared clock, and servers correct a ticket that is too old | Each would correct it differently, and most of all under overload |

We chose a clock that only servers move, with refusal in place of correction. It needs no new message: servers already ping each other, and a pong now carries
the reading. A client takes the greatest of six readings, which is the one that travelled fastest. A server refuses a ticket only if it would overtake a waiter or a new holder
whose ticket is 0.1 s old, so a request that is merely late is accepted when nobody loses by it. The refused client asks all six again.

At first only waiters were protected, and seed 20823 made an honest append wait over 1 s. A combiner had one server's grant and was still gathering the rest. It was no waiter there, so
a false ticket was accepted, and the combiner yielded to it, again and again. That was one contest in 3,043. We next protected every holder, but then an idle one refused an old ticket for ever,
and was never recalled. So a holder is protected only for the 0.25 s in which it may be gathering.

A ticket no longer names a client. The server takes that from the session, so `sixfold locks` cannot be made to blame another machine. A recall carries
no ticket either, only whether the waiter is older.

An honest client is refused too, when it asks again with a ticket that it kept through a failed try. It then loses its place. In 12,000 ordinary seeds, most of them
storms, that happened 46,862 times in 3,350 runs, and no call broke its time limit.

## Do the checks bite?

We planted six bugs for the new rules, and the seeds caught each within the first 600: tickets from the wall clock, no refusal of old tickets, a server that does not follow its peers' ticket clocks,
a retry that names a newer record, a commit that is younger than its intents, and an intent that fails on a deleted inode. With tickets from the wall clock, the check of fairness
fails 17 of the 20 contests that have no false tickets.

The check itself was wrong once. In 1 of 4,000 contests two clients had 50 and 30 turns. The trace showed one of them waiting for a late reply, and so not asking for the lock, while the other
rightly wrote on. Contests of two now last four times as many turns, under the same limit.

## What is left

- A client with false tickets can go ahead of each of another's requests for 0.1 s, and can still sit on a lock until it counts as deaf.
- A client that may write can abort transactions or prune receipts again and again. That costs others retries or an unknown outcome, and ends when it stops.
- Servers are believed. One that lied about the ticket clock could push it to its limit, where all tickets are equal.
- We have not run real mounts with a wrong wall clock since the change, and have not timed a handoff. The counts of round trips are unchanged.

## Why the checks missed it

- The simulator's clocks jumped by up to a year, but only in storms, where a call may take a minute and may fail. Its bursts are a few dozen calls, so a
  starved client was served when the others ran out of work. Nothing compared one client's share with another's.
- Every simulated client was honest, and a jump of a year is far from the limit at which the ids stopped rising.
- The fuzzer asks only that no server stops. A server just passed a false ticket on, and the damage was in the client that it recalled.
- The model of the queue gives three clients fixed tickets, and the model of relays has one update. Neither asks where a number comes from.
- The type's comment said that wrong clocks "cost fairness or a retry, never a right answer". That was true of clocks, and nobody asked it of peers.

## Locks in detail

As of 01f28ed8.

Each server keeps its own lock table, in memory. A writer needs exclusive grants from five servers, and a reader needs
grants from four. A client keeps its lock after its call has returned. When another client waits, the servers **recall** the
lock, and the holder releases it right behind its last entry. It does not wait for that entry's answers, so a server that has
not accepted the entry by then answers that the grant is revoked.

A client also releases a lock unasked: when the inode is deleted, after five minutes without use, or when its cache is full.

### One order in six queues

Two clients could each get three grants and wait for each other for ever. So every request carries a **ticket**, the same
one to all six servers, and each server serves the oldest ticket first. A client that does not have a quorum yet yields its
grants to an older ticket, and stays in the queue. If a server has revoked the grant meanwhile, the client asks it again. A
client that still cannot get a quorum soon releases everything, so that a writer who reaches only four servers does not keep readers out.

A ticket is the time of asking, on a logical clock that the set's servers share. Each server starts that clock at zero, advances it
with its monotonic clock, and moves it up to what its peers report. Clients read it from the answers to their pings. Wall clocks
play no part, because a client with a slow one would always be first. Equal tickets are ordered by client id.

A client can lie about its ticket, so the servers limit what a lie can do:

- A ticket from the future delays only its sender.
- A server refuses a ticket that would go ahead of one that is 0.1 s old, if that one is still waiting or has held the lock for under
  0.25 s. The refused client asks all six again with a new ticket, so the six queues keep one order. If that is refused too, it pauses before each further try.
- A recall says only whether the waiter is older or younger than the holder. No client sees another's ticket, so a false one cannot spread.
- A holder that yields without having been told of an older ticket loses its place. Otherwise it would get its grant straight back, and could do so at every recall.

A read-only client says so in its hello. A server refuses it a lock that a writer holds or waits for, and for 3 to 6 s afterwards, which covers the pause
of a writer that has released everything. It loses its session if it ignores a recall for 0.5 s. Such a client asks for a lock only when no home will serve it.

### Leases

A lease covers all the grants of one session. The client pings each server and asks for a lease of up to 2 s. The answer says
that every grant not yet revoked still stands. The client counts the lease from when it *sent* the ping, so the lease ends on
the client before it ends on the server, however long the messages took.

A server revokes a grant only if another client waits and the holder's lease has run out. A holder that ignores a recall for
too long gets no more answers to its pings, so that its lease does run out. A client inside a server that hears none of its peers asks for no lease beyond the one
in its first unanswered ping, since its pings might arrive while no recall can reach it.

A client runs an operation only while a quorum of its leases is unexpired. That is what makes a read from its cache safe.
Writes do not depend on timing, because a server refuses an entry under a revoked grant. Two more rules close gaps:

- A restart loses the lock table, so a server that has just started opens no session for the length of a lease. Otherwise it could
  grant a lock while a client still trusts a grant from before the restart.
- A grant that arrives after a lock term has begun to serve joins that term only while four of the term's leases are unexpired.
  Otherwise another leader might have come and gone in between, and the cache would be stale.

A client that has lost only one server cannot release its grants there, and a waiter that has lost another needs them. So after a release, a client pings any server that it
does not hear from. If that server becomes suspect, the client **surrenders** its lease there: it stops trusting the lease, and has the other five tell that server so.

- The client ignores the pongs to its earlier pings. The server may have revoked the grants since it sent them.
- The server ignores a surrender if a later ping has overtaken it, since the client may trust the lease again. It believes only its own peers, and they take a surrender only from the client that it names.
- A home never surrenders its lease, because its read leases rest on it.

### Starting a lock term

A grant carries the server's replica state: its committed version, its last version, and the epoch that it has promised. A
server is **in sync** at version v if its last version is v and it has promised no epoch later than v's. The new leader starts
from v, with no further message, in two cases:

- Five servers are in sync at v. That in itself makes v committed.
- Four are, and v is already decided: some grant reports it committed, or it is a recovery entry. This is enough to
  read. Before it writes, the leader waits until a fifth server has caught up with v.

Those four or five servers have fenced every earlier leader. So any entry after v is on two servers at most, for ever, and no
recovery keeps such an entry.
