# A quota is a number in each inode, and the stores count

Status: current.

## The problem

One user could fill the volume, and only a walk of hours showed who. A tree's use must be known at once, but a write commits on one inode's log alone, and must gain no entry and no round trip.
[The design](../../docs/design/quotas.md) has the rules.

## Who counts

| Option | Outcome |
|---|---|
| A total in every ancestor | Not built. Each write would be a transaction, and the top directory the hottest inode |
| Each leader reports what it has added | Not built. A mount that dies takes its report with it, so the totals drift and need a walk |
| Leaders draw room from the quota in advance | Not built. It is exact, but 600 mounts would ask one inode, and a dead one would keep its share |
| **Each store sums its inodes' counts of stripes** | Chosen. The sums are a function of the inodes, so crashes, repairs and restores need no code. A change costs one comparison outside a project, and two looks into a small map within one |

The plan had the stores count their own spans, so as not to trust a leader. But whoever has a client's credential can delete every file anyway, and the stores' spans lag by a memtable and include those of snapshots.

The plan also had all servers exchange their counts. That is the square of the number of servers in messages. One warden needs 4 × 12 questions a second for twelve servers, and none on a volume without quotas.

## The slack

Mounts hear only when a project becomes overdrawn or ceases to be. To tell them the room that is left would stop a lone writer almost exactly, but costs 29,000 messages a second with 600 mounts and twelve servers.
So the warden asks more often instead, while a project is within sixteen rounds of a limit. A burst that begins far from the limit, and reaches it within one pause, still gets the whole 250 ms.

We first counted a file until it was collected, as ext4 does. But that takes seconds here, and `rm` followed by a write must work. So a file stops counting when its last name goes, and counts again if it is then written to.
Otherwise a program that logs to a deleted file could fill the volume.

A mapping's stores have been accepted before the mount sees them, so refusing them would lose data. Instead an overdrawn file cannot be made longer, which ext4 would allow.

## Moves

The plan let a file with one name change its project in the vote of its rename. We give `EXDEV` for files too, as XFS and ext4 do. So a transaction has no new edit, and a move needs no check of the target's room.
The price is that `mv` copies a large file from one show to another.

Reading both directories' projects before a move would cost round trips on a volume that has no quotas. So the request states a project, which is 0 unless the mount has heard of quotas, and the votes check it.

## Trees that exist

The command could walk the tree itself, as `xfs_quota` does. But an `ioctl` of hours cannot be interrupted, and a walk that is cut short leaves a tree in which moves give `EXDEV`. So the list notes the walk, and the warden makes it.

## A wrong guess

We gave the new field of `Attrs` the number 180, to stay clear of other changes. A form is an array, so that would have added 163 bytes to every entry of a project.
