# Checking the protocol's rules, state by state

Every state of small models.

The takeover rules in `docs/design/log.md` were first only reasoned. `crates/model` has five small models of
them and searches every state that each can reach. The first rules lost acknowledged data in two ways, neither
of which needed a lost disk.

## What was wrong

Most of these were noticed while working out what the models had to contain. The search then confirmed the
fault, and passed with the fix. Each is kept as a `Flaw` that the tests must catch, unless said otherwise.

**Late news removed a decided barrier.** A barrier keeps records 1 and 2 and is read from four servers. Then
the news arrives that record 1 was saved. It is no longer pending, so the servers learn it, and learning
dropped whatever was pending: the barrier. Now nothing removes a barrier but a saved stamp that has passed it.
Ignoring such news would also be safe, but a later barrier may build on record 1 and the server could not take it.

**A barrier threw away cells that were still needed.** Record 1 is acknowledged. A takeover that does not know
this replaces it with a barrier on two servers, and dies. A second takeover hears from the other four that
record 1 is saved, and builds on it. Every later takeover adopts that barrier, but record 1 now has three cells.
The first model passed with this fault in it, because it let any server repair to any saved stamp without asking
where the cells would come from. One more promise, that four servers have them, caught it in 11 steps. Having
the second takeover wait for four holders is not enough, for one of the four may then lose its disk. So servers
shelve superseded records. The price is that shelves grow while takeovers repeat and nothing is saved, which is
why a takeover writes no barrier unless four servers can accept it.

**Repair to a barrier on only four servers.** The other two make their copies partial, one of the four loses its
disk, and three whole copies remain. The model had declared this safe, because its repair is a single step. The
simulator found it too. A server that has the barrier's `prev` now learns the barrier in one step. Another fix was
written as well: repair only to saved versions, and repeat the takeover to bring in a fifth server. It is less
code, but made more takeovers (2,814 in 300 simulated runs, against 1,985 with neither fix). It was dropped because the
other was in place first, and the two were not measured against each other.

**Young grants.** At first a server that had just restarted granted at once, and a writer needed three grants from
servers that had not. One restart breaks that. A reader keeps a forgotten grant while it queues at the others, a
writer comes and goes, and the reader begins on four grants that never stood together. The rule can be mended: every
tenure begins on grants confirmed together, three of them not young. That passed with up to 5 restarts (3,845,676
states). Granting nothing for one lease after a start is far simpler and passes with any number, so the model of
young grants was removed.

**Prepare under a late grant.** Three servers report a record. One loses its disk, a reader finds the record absent
on four, and a late fourth promise lets the takeover keep it. A takeover now asks only under the grants it began with.

**Relaying had five holes,** all because a paused combiner can run the first copy of an update last. Only retries
looked at receipts. A confirmed update left no trace. A refused retry left no receipt. The client heeded answers to
earlier copies. And a read could pass a record in flight, which showed a failed write absent and then present.

**The queue could deadlock** if a holder was not recalled again for an older ticket, or if a writer that reached only
four servers kept their grants.

Transactions had no fault in their rules. Reading the code beside the model found one: a lookup remembered which
intents it need not wait for, even after the record that had resolved them was dropped.

The model of names that this entry describes has been replaced, along with its protocol. [transactions](../decisions/transactions.md#what-the-model-found) says what the new one found.

## Directory moves without a guard

Moves of directories first went in single file, behind a guard on the volume. When that was replaced by a walk (intent
first, then up the new parent's ancestors, withdrawing on meeting one that is moving), the argument for it was only
reasoned. The model now follows the code: the walk looks at one ancestor a step, a decider that loses its name lays an
intent on itself, and clients may also exchange two names. No search finds a loop, an orphan or a deadlock.

| Weakening | What breaks | Clients | Steps |
|---|---|---:|---:|
| Walk before laying the intent | a loop | 2 | 11 |
| Overlook a moving ancestor | a loop | 2 | 11 |
| Wait for a moving ancestor, instead of withdrawing | a deadlock | 2 | 6 |
| Give way to one's own move | an exchange never ends | 3 | 21 |

The last was no weakening but [what the code did](../bugs/checks/bugs-found.md#with-the-models). A search of states cannot see a
livelock, so that one has a promise of its own: no transaction gives way to itself. Two movers that keep withdrawing for
each other are kept apart only by their random pauses, which the model does not check.

## Why a search of our own

Six interchangeable servers multiply the states by up to 720, so states must be sorted before they are compared, and a
counterexample is only readable if it is a shortest one. That is about 150 lines on `rayon` and `dashmap`. Stateright was
not tried. The first version held two whole depths of the search in memory, and ran out at 27 GB; freeing one depth in
batches while filling the next mended that.

The choice that made records tractable was to leave the lock table out. Anybody may write on any saved version, and
anybody may take over, at any time. That is more than overlapping tenures, revocation and late grants can do, and it
needs no state. It also shows something: writes are safe whatever the locks do. Every state is tried with a further
takeover on each of the 22 quorums, which is worth one more takeover than the bounds say.

## What was searched

Every search holds. "Varied" adds bulk records and records with five members. A "slow" takeover gathers its promises
one at a time while anything else happens. "Rollback" lets one server restart with any disk that it ever had, or an
empty one. Each search of records includes a reader on four servers, and clients that die anywhere.

`cargo test -p sixfold-model` took 95 s of processor time on two cores, and caught 35 flaws. The model of names has since changed
(see below), which makes 37. Its rows here and in the next table are from after that:

| model | bounds | states |
|---|---|---:|
| queue | 3 clients in every mix of modes, 0 to 2 servers down, one client may fall silent | 3,077,679 |
| leases | none | 112,602 |
| records | 1 write, 1 takeover, varied, slow, rollback | 485,349 |
| records | 2 writes, varied, rollback | 349,913 |
| records | 2 writes, 1 takeover, rollback | 5,368,357 |
| records | 1 write, 2 takeovers, slow | 926,903 |
| relay | 3 combiners | 721,988 |
| names | 2 clients, any calls, crashes and resolvers | 520,406 |
| names | 2 clients, any calls, no timeouts | 73,213 |
| names | 3 clients moving directories, no timeouts | 4,993,398 |

It also gives the client's real `decide` and `agreed` real cells, in 148,095 states with every quorum, and requires the
model's verdict and the right bytes. Changing the client to keep on four holders, or to trust a restarted server, failed it.

`cargo run --release -p sixfold-model`, run once on six or seven threads of a busy machine (names on all 32):

| model | bounds | states | seconds |
|---|---|---:|---:|
| relay | 4 combiners | 35,654,600 | 66 |
| names | 3 clients, any calls, no timeouts | 17,899,721 | 5 |
| names | 3 clients, any calls, crashes and resolvers | 285,868,409 | 111 |
| records | 3 writes, 1 takeover | 4,421,738 | 13 |
| records | 1 write, 3 takeovers | 29,794,988 | 85 |
| records | 2 writes, 1 takeover, slow, rollback | 7,717,175 | 18 |
| records | 2 writes, 2 takeovers | 17,527,877 | 27 |
| records | 1 write, 2 takeovers, slow, rollback | 51,381,988 | 110 |
| records | 1 write, 2 takeovers, varied | 1,931,163 | 3 |
| records | 2 writes, 1 takeover, varied, rollback | 210,480,845 | 389 |

The last took 9.4 GB of memory.

## What the models leave out

- Two writes with two takeovers and a rollback together were not searched, nor two slow takeovers at once.
- Repair and learning are one step. Partial copies, blends, sweeps, damaged cells, tombstones and erased inodes are left
  to the simulator. Two of the faults above hid in just this simplification.
- Only one server restarts in the model of records. A restart that loses nothing only ends grants and makes takeovers
  wait more, but one that loses the unsynced news of a saved stamp is not modelled.
- Progress means that no state is stuck, and that a takeover can decide and decode. Nothing here bounds time, or rules
  out starvation or takeovers that keep interrupting each other.
- Clocks are only the order of events that they enforce, and only the decisions of a takeover are tied to real code.
- Each model takes the others' promises for granted, and nothing checks the joints.
- Names has four directories with two names each, and one file. It has no create, no loans of names, and no reading
  past an intent that cannot be resolved.
- States are compared by 64-bit fingerprints, so the largest search has about two chances in a thousand of having skipped one.

## The model of transactions in detail

As of 01f28ed8.

[`testing/model/src/names`](../../testing/model/src/names/mod.rs) checks the [rules of transactions](../../docs/design/transactions.md) in every order of their steps. In a scenario, up to three clients each make one call on a tree of
five directories and four files. They choose from [60 calls](../../testing/model/src/names/scenarios.rs): creates, links, removals, renames, exchanges, directory moves and `chmod`, some with wrong hints of what their names lead to.
One more test takes every pair of the tree's 172 links, removals, renames and exchanges, and every three moves of its directories.

```sh
cargo test -p sixfold-model --test names -- --show-output   # 76 million states in 40 s on eight threads, and a trace for each planted flaw
cargo run --release -p sixfold-model names                  # the larger searches below
```

Each call runs on a reference tree at the moment when its last decider votes. In every state, what the inodes store must equal that tree once the committed intents are counted, link counts included. An error, or the answer to a
read, must be one that the reference had during the call. No name may lead to a freed inode, no link may lack a name, no directory may be inside itself, and nothing may change under a read lease.

| Faults | What may happen | Must every call end? |
|---|---|---|
| None | Any request is delayed for any time, but nobody times out | Yes: no deadlock, and no history comes back to a state, however unfair its order |
| A death | One client dies at any step, and others finish only its attempt | Yes, likewise |
| Timeouts | Anybody finishes any attempt at any time, and may be slow about it. Inodes without links are deleted | No, since every attempt may be aborted |
| Every fault | Timeouts; answers to votes are lost; vote slots are pruned; resolves are seen, and then lost before they commit | No |

These figures are from before every rename had a single decider.

| Larger search | Scenarios | States | Seconds, on eight threads |
|---|---|---|---|
| Any three calls | 216,000 | 227,059,467 | 61 |
| Any three calls, and a death | 216,000 | 842,075,223 | 264 |
| Any two calls, and every fault | 1,830 | 129,257,148 | 85 |
| Three calls on files, and timeouts | 1,140 | 49,484,510 | 30 |
| Three calls on directories, and timeouts | 969 | 213,070,091 | 145 |
| Three calls on a popular name, and timeouts | 165 | 104,835,947 | 81 |
| Three calls on a new inode, timeouts and lost answers | 30 | 7,383,786 | 5 |
| Three calls, and a read that waits | 34,422 | 80,495,564 | 30 |
| Two calls, every fault, and a read that waits | 1,107 | 237,399,035 | 264 |
| Three calls, and a read with four servers | 34,422 | 198,327,321 | 120 |
| Two calls, every fault, and a read with four servers | 1,107 | 731,489,557 | 748 |

The tests plant [48 flaws](../../testing/model/src/names/flaws.rs), with at least one for each of the twelve rules and five about leases. Each must break a stated promise, in a scenario that holds without it.

Two smaller models take that one for granted. [One](../../testing/model/src/names/pointers.rs) checks a file's pointers under any four calls and a restore, and
[the other](../../testing/model/src/names/doubt.rs) what a `stat` shows of a change across sets.

The model is written apart from the code, and leaves these to the simulator:

- The log and the reply cache. An operation on one inode is one step, and a vote runs at most once.
- The numbers in rules 2 and 3. A decider that has said no simply bars that attempt, so a false sequence number, a client that questions its own attempt, and a new inode that is used twice do not arise.
- Attempts of one call that overlap. The next begins once the last one's intents have gone.
- The vote of a file that is merely renamed, which holds no other vote up.
- A lost answer from the first decider, listings, times, sticky directories, file locks and `RENAME_NOREPLACE`.
- A fourth call, and so starvation by an endless stream of them. Holds have ten calls of their own, in threes and without faults. A call there lays and drops its holds in one step.
