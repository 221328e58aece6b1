# What snapshots and quotas cost

Neither may slow `peak` or `lone` by more than a twentieth. `peak` showed no cost. **For `lone` it is not settled:** with both in use, one series lost 10% and another 4%.

All runs were on one quiet machine of 32 cores, with two sets. [A script](../unfinished/time-snapshots.patch) repeats the first series and the large tree.

## With 40 mounts

Each cell has three runs. `lone` ran after `peak`, on the same cluster. `peak` was served in full, at 5,664 calls a second, with 0.57 to 0.60 entries and about 27 messages a call.

| Build and use | `peak`: CPU µs a call | `peak`: hot p99, ms | `lone`: calls a second |
|---|---|---|---|
| Before quotas, no snapshots | 3,334, 3,372, 3,314 | 238, 306, 260 | 914, 865, 871 |
| Before quotas, a snapshot every 2 s | 3,451, 3,398, 3,362 | 306, 312, 287 | 812, 859, 858 |
| With quotas, nothing in use | 3,363, 3,305, 3,327 | 273, 275, 234 | 922, 970, 907 |
| With a quota and a snapshot every 2 s | 3,349, 3,361, 3,462 | 240, 283, 340 | 800, 793, 794 |

The last row's `lone` is 10% under the first, and 15% under the third. But the rows with snapshots always ran second. The machine is full in every burst of `peak`, so its p99 shows only large changes.

## `lone` alone

To tell the causes apart we ran one build with two mounts, on a new cluster each time, in random order, six times each.

| In use | Mean calls a second | Range | Slowest call of a run, ms |
|---|---|---|---|
| Nothing | 862 | 795 to 939 | 5 to 8 |
| A quota | 863 | 793 to 947 | 5 to 10 |
| A snapshot every 2 s | 850 | 737 to 921 | 12 to 15 |
| Both | 830 | 732 to 921 | 11 to 14 |

The standard error of a difference is about 4%, so none of the means is told from the first. A cut does show in the slowest call.
The two series also differ in the number of mounts and in the files that `peak` had left, so the second does not refute the first.

## A large tree

One run, with 200,000 files of 4 KiB.

| Step | Time |
|---|---|
| Making the files, through 40 mounts | 60 s |
| A first quota, which labels every inode | 46 s |
| Showing its use | 5 ms |
| A snapshot | 30 ms |
| Another, after removing half of the files | 41 ms |
| `snapshot list` | 0.56 s |
| `snapshot diff` of the two | 5.4 s |

The run was out of time before it had restored, deleted and checked a snapshot.
