# Replies that outlive their inodes

Status: current.

## The problem

A mount is paused before the answer to a change, and its retry comes a minute later. If the inode has been deleted by then, or
1,024 other writers have pushed the reply out of its cache, the call [gave `EIO`](../bugs/log/answer-deleted-with-its-inode.md) for a change that was made.

We had argued that the servers would have to keep the replies of every deleted inode for ever. That was wrong. A write's id names
a [lane](../../crates/protocol/src/ledger.rs), which its client uses again only once it has had its answer. So only the last reply in each lane
can be awaited, and the room goes by the number of clients, however many inodes are deleted.

## The options

Only the last was built.

| Where a reply stays | Against it |
|---|---|
| In its inode, emptied of data, until its client is heard again | Most writers of old files are gone for good, so most inodes would never go |
| In each store's receipts, which also go by lanes | Every write would store its reply twice. And a receipt does not say that its entry has committed |
| In the set's counter of inode numbers, copied there before a deletion or a pruning | One more write for such a deletion |

The counter is an inode that is never deleted, so its items are replicated and healed like any others.

## What is copied

A pruning copies all that it drops. A deletion leaves out the clients that have pinged without a gap for 20 s, unless the inode has
changed since its last inspection. So a farm that replaces files all day sends the counter nothing, and each deletion costs one look
at the reply cache. A reply that is cached between that look and the deletion puts the deletion off.

Our first plan copied only for clients that count as gone. But a mount that wakes is present again with its first ping, and that
very ping lets the deletion go ahead of its retry.

## What stays

The first two have since been [fixed](../bugs/log/never-made-and-deleted.md).

- A retry that finds no copy gives `EIO`, also if its change was never made. To say more, every reply would have to be copied.
- A set that is full, or whose counter cannot be written, deletes without copying. Deleting is how it gets room.
- Copies are never dropped. A set keeps one small item for each lane of each mount that has ever needed one.
