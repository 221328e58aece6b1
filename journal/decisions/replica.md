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
