# Shared file locks on four servers

Status: current.

## The problem

A file lock is an item of its inode, so taking one needs five servers. With four, `cat` worked and SQLite did not. A lock that is granted then must still keep a
writer out when the fifth returns, and also if it was only the reader that lacked the fifth.

## The options

| Option | Verdict |
|---|---|
| Commit a lock on four, and make it decided by a recovery | It would change nothing about locks. But nothing may be built on a recovery entry until five have it, so a file would get one lock for each outage, and no unlock. To call such an entry committed would mislead disputes, salvages and receipts. Not built |
| Keep the inode's own shared lock, and ignore its recall | Servers end a deaf holder's session after 7 s, and a writer's ticket is ahead of the reader's upgrade. Not built |
| Grant it on the mount, and fail its reads once a writer has had the file | Safe, but every writer gets past, and cuts the reader's mount off. Kept as the last resort |
| Stop all exclusive locks in a set until such locks are recorded | One mount with a bad link would stop the whole set's writers. Not built |
| A bit in each pong, so that writers ask only while any such lock exists | No cost without a fault, but each reader must first outwait the pongs under way, again after each restart. It can be added to the next |
| Two flags that exclude each other, as for `ETXTBSY` | Chosen. [The rules](../../docs/design/file-locks.md#with-four-servers) |

`testing/model/src/unrecorded_locks.rs` checks the rules, and shows that each is needed. A writer that only asks, with no flag of its own, gets past a reader who comes between its question and its commit.
That would be the usual case, since a writer waits through the outage. For the same reason a writer takes its flag only once it has five servers, or it would keep readers out.

## What it costs

- An exclusive lock first costs a round trip to six servers, with no sync. The flag lingers for 2 s, so a mount that locks a file again within that time pays nothing. The budgets of round trips do not count this, since the mount asks and not the client's library.
- `F_GETLK` for an exclusive lock costs the same each time.
- While a mount has such locks, each of its reads looks at each of those files. Reads at the same time share the look.
- The flag names no bytes. So a reader that alone lacks the fifth server keeps writers from the whole file.
- Flags live in the servers' memory. So [after four servers have restarted](../bugs/file-locks/restart-forgets-an-unrecorded-lock.md), an exclusive lock waits for up to 7 s.
- A writer that has been silent [asks again](../bugs/file-locks/paused-writers-claim.md).
- A read-only credential's flag does not count, or it could stop writers for good. It gets 0.5 s to record its lock, and then its usual 10 s.
