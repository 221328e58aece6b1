# Deleting under a snapshot took all memory, or all of a full disk

**Found by** a review of the design, and shown by an independent check on real processes.

**How it showed.** Deleting files that a snapshot had took 1 KB for each of their rows, on all six servers at once, and again at each restart. Deleting the snapshot took nearly as much.
On a full set of 64 MiB disks, `rm` of 280,000 rows left no byte free, and no server could start.

**Cause.** The checkpoint of an inode with kept versions put all its rows into one commit.

**Fix.** [One checkpoint with one budget](../../decisions/leftovers.md), of 32,768 rows where it was 100,000.

**Cost.** A large deletion takes three times as many checkpoints. The memory that each server gained, on real processes:

| | Before | After |
|---|---|---|
| `rm` of 400,000 rows under a snapshot | 297 MiB | 68 |
| Deleting that snapshot | 150 | 69 |

Most of what remains is the index's cache of 64 MiB.

**Tests.** `no_deletion_under_a_snapshot_and_no_dropped_version_makes_a_large_commit`. `kept_versions_never_change_and_give_all_their_room_back` has a budget of three rows, and so now checks leftovers against whole copies.
