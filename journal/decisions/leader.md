# The leader of a log, in parts

Status: current.

Splitting the leader of a log into parts, moving `per-op` outside it, and explaining slow calls by sampling.

At 44b5a01 the client's `Inode` was one struct of 16 fields, with methods in 14 files that read each other's state. `advance()` called
ten steps and did not say why in that order. `--locking per-op` had branches in five of those files. And the client had four log
statements, so several entries in this journal end with "we do not know why". The commits are c23ec21 and 6ce3068.

## Parts that return what happened

What tied the files together was releasing the lock. Nine of them could do it, and a release touches the term, the pipeline, the
deferred changes, the cache, the fetches and the queue. So any part that could release had to see everything.

Now a part never releases. It returns an `Ending` (release, back off, fail, or hot), and one function of the owner carries that out.
The rest then came apart: `Queue`, `Forwards`, `Lock` (with `Grants`, `Recovery` and `Handoff`), `Fetches`,
`Pipeline` and `Contention`. `Engine` gave its table of inodes to `Inodes`, and `Sessions` its measures to `Latency` and its failure
detector to `Liveness`.

Two fields had no obvious home. The pause before a retry is set by both the lock and the forwarding, and failed attempts are noted by
nearly everything. Both are really about the waiting calls, so they went to `Queue`.

We rewrote the files in one go rather than step by step, and leant on the simulator. We built it before and after, with `per-op`
clients turned into eager ones and the memory charged for an inode fixed, since those two were meant to change. All 600 fingerprints were
equal on the first run.

**It did not make the code shorter.** Without tests, the split of `Sessions` added 114 lines and the rest 781; without comments and blank lines, 71 and
531. `slow.rs` is 148 of the 781, and its hooks in the parts are more. Most of the remainder is what private state costs in Rust: constructors,
one-line accessors, and arguments that used to be `self`. We think it is worth it, but we had hoped to break even.

## `per-op` from outside

| Option | |
|---|---|
| An async wrapper that submits a mark, the write, a mark and an unlock as four calls | Not built. A recall between two calls would take the lock away, so under contention the yardstick would pay for three locks and flatter eager locking. It would also need a mutex for each inode, which a call that waits for an intent would hold against the call that resolves it |
| A policy trait with hooks in acquire, serve and commit | Not built. These are the old branches under another name |
| **Another driver for the same inode** | `PerOp` calls `prepare`, its own steps, and `hand_off`, where the usual driver calls `prepare`, `serve` and `hand_off` |

Three of the branches needed no replacement. Fragments with the grant, reading ahead and deferring all follow from an operation's
`Properties`, so `PerOp` clears those as a call passes. It delays the answer by putting a channel of its own in between.

One behaviour changed. If the lock is lost between the write and the unlock, the answer is now given at once, where it used to wait for
the servers to confirm a release. With `per-op` left on, 72 of 600 fingerprints differ and all 600 seeds pass; we did not trace each
difference to that. The test that counts five round trips is untouched.

## Explaining a slow call

The plain way is to push an event onto a small array in the call at each step. That puts a store in a dozen places on the commit path,
makes every call larger, and is easy to forget in the next change. A `tracing` span for each call would allocate. We built neither.

A busy inode already wakes every 50 ms. So at each tick it asks its parts what they are waiting for, and adds that to each call that is
old enough. A quick call carries one null pointer, and the commit path has no recording in it. Waits of the same kind are added up, so a
call that retries for a minute still fits in one line. The price is that a step shorter than a tick may be missed, which cannot explain
a second anyway. A gap between ticks is itself evidence, and is logged as "this process was not running".

From the tests, with real processes stopped by `SIGSTOP`:

```
done after 2.50 s: 1.03 s replicating, not yet synced by servers [1, 4]; 1.45 s short of a quorum, without servers [1, 4]
done after 2.05 s: 2.00 s waiting for the lock from servers [0, 1, 2, 3, 4, 5]
done after 1.08 s: 0.22 s forwarded to servers [1]; 0.85 s forwarded to servers [2]
```

It takes two paused servers to get a line at all, since a write does without one. The second line cannot name the paused holder, because a
client is never told who holds a lock; the servers' own lines do. A forwarded call whose mount was stopped for its whole life has met no
tick, and is not logged here.

## Assertions

The leader asserts only what follows from its own code: calls run under four standing leases, an entry has five members and extends
its own term's chain, a term starts with nothing in flight, a recovery holds the lock exclusively, a read changes nothing, the cache never
shows a stripe that it has not fetched, and a busy inode is not forgotten.

The obvious one, that versions rise, is left out on purpose. A holder with a stolen credential can commit the highest sequence number,
and the next honest leader must not crash on that. For the same reason a new term now drops the deferred changes of the one that it replaces.
Honest inodes never have any at that point, but we could not rule it out for forged metadata.

## Exactly once in detail

As of 01f28ed8.

A client that gets no answer cannot tell whether its write was committed, so it retries. An append must not then land twice.

Every write operation has an id: its client's id, and a counter that only that client advances. The log entry that carries the
operation also updates the inode's **reply cache**, which has one item for each client. That item lists the results that the
client may still be waiting for. The operation and its cached reply are thus committed together or not at all.

- A leader consults the reply cache whenever it may be seeing an operation for the second time. For a forwarded operation that is
  nearly always, because the first copy may be delayed and run after the retry. The exception spares a cold home a fetch: the client had tried
  none of its unanswered writes when it sent this one, and no log entry has been written since the one that it names.
- The item also says up to which counter the client has had its answers. That stops a stray copy of an operation whose result is no longer listed.
- A retry's result is cached even if it is a refusal, and the client heeds only the answer to its latest copy. Otherwise a delayed first copy
  could succeed after the client had reported the refusal.

The cache must not grow for ever, and a pruned reply must not look like an operation that never ran. Once in 8,192 entries,
the leader prunes the items that those entries have not touched, except for the newest 1,024. It raises the inode's **low-water mark** to the
sequence number of the last entry that wrote a pruned item. Each write operation names an entry that its client had seen
committed before its first attempt, so its cached reply can only be in a later entry. When the leader finds no cached reply:

| The operation names | So |
|---|---|
| an entry at or above the low-water mark | It has never run, and runs now |
| an older entry, on its first attempt | It is handed back with a newer entry to name |
| an older entry, on a retry | It may have run, and fails with an unknown outcome (`EIO`) |
| no entry, because the client knows nothing of the inode | It is handed back with an entry to name. That costs a round trip |

The reply cache is deleted with its inode. A retry on a deleted inode therefore has an unknown outcome, unless it is the
[vote](../../docs/design/transactions.md) of an inode that does not decide. That transaction cannot have committed, so the client is simply told that the inode is gone.
