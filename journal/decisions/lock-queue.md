# A queue for file locks

Status: current.

Waiting for a file lock in order and without polling, and why a turn still takes two syncs.

Outside testing of `44b5a01` had 32 machines take `lockf` before each append. They made 580 appends a second, against 8,155 without the lock, and some waited 1.5 s while
others had turn after turn. A blocked caller polled, with pauses that grew to 32 ms, so whoever had just unlocked was the most likely to lock again. Every log entry and
every grant also carried the file's whole list of locks, twice: once for leaders, and once as ids for replicas.

[The protocol](../../docs/design/file-locks.md#waiting-for-a-file-lock) has the rules that we ended with. We wanted fair turns, and three times the rate. **The turns are fair, and the rate is missed.**

## Where the queue lives

| Option | Why not, or why |
|---|---|
| In the home's memory, as writes that have not run yet | Joining would cost no log entry. But a forwarded write must start within 2.4 s, so a waiter would need a ticket to keep its place. And an unanswered write keeps all its client's later replies in the reply cache, which each of those writes stores again. |
| **In the inode, with a parked read to hear of the grant** | A read has no deadline and no cached reply, and can be sent again to any leader. The order survives a lost home, and a client that takes the inode's lock. Dead waiters are revoked by the code that revokes dead holders. |

Only the second was built. Its price is that a dead waiter can be granted the lock, and then stalls the queue as a dead holder does, for up to 10 s. A poller that died held nobody up.

Each holder and each waiter is one item, whose key is its client and serial. The metadata keeps a flag, the state a count, and a replica reads the keys when garbage collection inspects the inode.

## Fairness that cannot deadlock

Linux lets a reader pass a waiting writer, and programs rely on that without knowing. Exempting owners that hold a lock on the file covers an upgrade. It does not cover `flock -s f` around a script that
runs `flock -s f`, where the child is another owner, and no file system can see that the parent waits for it. So a request stays behind a waiter only while that waiter moves.

We weighed two other limits on paper. If a request went ahead 2 s after it had arrived, a steady stream of readers would starve the second writer in a queue. If the limit doubled each time that a writer was passed, no writer
could starve, but a script with thirty such children would never end.

## What a turn costs

| | Requests | Syncs that the next holder waits for |
|---|---|---|
| Polling: lock, append, unlock | 3, and every other machine's polls | 3 |
| The queue: append, and an unlock that hands on | 2, and 2 to join and wait while others have their turns | 2 |

`scripts/time-locks` gave these figures, on a 32-core virtual machine that other work kept at a load of 6 to 9. The builds took turns. The last row appends through one mount after another with no lock at all, and so bounds any lock.

| Appends a second, by 32 mounts | Three runs | Fewest and most turns of a mount | Longest wait |
|---|---|---|---|
| `79eb0a9` | 348, 344, 276 | 12 and 75, at worst | 1.4 to 1.7 s |
| **The queue** | 451, 468, 389 | within 2 of each other | 80 to 268 ms |
| Joining waits for the next log entry | 441, 384, 427 | within 2 | 98 to 192 ms |
| The unlock does too, and the waiter is told before the commit | 527, 571, 480 | within 2 | 81 to 157 ms |
| No lock, one at a time | 969, 888, 645 | | |

A turn takes two durable writes, and the queue runs at half the bound. Three times the old rate is above that bound, so it needs a quicker write and not a better lock.

The two experiments are in `7410d26`. We had guessed that the entry for joining delays the holder's append, and it does not. Telling the waiter early gains a fifth, and not the half that we expected.
It also shows a grant that a recovery could drop, so the new holder's calls would need rules for waiting until the unlock is done again. We removed both.

Forty machines that each take one `flock` to rewrite a counter are done in 101 to 130 ms, against 241 to 245. With 600 programs on 20 mounts, one run took 1.8 s, against 4.3 s with polling.
A waiter's parked read takes the inode's lock back from a holder that streams large writes. That stream ran at 253 MB/s in place of about 295, and beside a poller at about 240 in place of 258, in two runs each.

## What the simulator found

- **A lost home cost waiters their places.** The next home parked their reads for another 2 s, and they gave up as if cut off. The time now travels with the request.
- **A waiter took over 1 s to notice that its home was lost.** A parked read sends no early pings, so nothing asked a second server to witness the silence. A missed ping now does.

The simulator's first bound for a half-connected client was wrong. A client that has been told of its lock may keep it until its program unlocks, so the 10 s count from that unlock.

No seed catches a client that waits for news without a limit of its own, because its read fails after 5 s anyway, and garbage collection is seldom slow enough to make that matter. A test with an exact order of events covers
that rule, and another covers the rule about intents.

The random histories on real mounts found one more fault. A reader behind a waiting writer got `EINTR` from its timer although no lock was in its way, which no local disk gives. Such a reader now takes its lock.
