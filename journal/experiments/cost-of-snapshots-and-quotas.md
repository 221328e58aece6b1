# What snapshots and quotas cost

Neither may slow `peak` or `lone` by more than a twentieth. **Neither showed a cost,** once `lone` was [run in turns](#settled-in-turns). Two earlier series had lost 10% and 4%.

All runs were on one quiet machine of 32 cores, with two sets.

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

## Settled in turns

One cluster ran `lone` for 2 s in each of four directories, in random order, ten times over (`scripts/time-snapshots PROGRAM lone 10`). So all four met the same disk, which itself varied by a quarter. The plain one shared its volume with the others' quotas and snapshots.

| In use | Mean writes a second | Against the same round's plain run |
|---|---|---|
| Nothing | 319 | |
| A quota | 328 | +2.8% |
| A snapshot in each run | 317 | -0.8% |
| Both | 320 | +0.2% |

The standard error of each difference is about 2%. So the first series had probably measured its order.

| Also on the quiet machine | |
|---|---|
| A snapshot during `peak` on 20 mounts, six times | 32 to 38 ms |
| Deleting a snapshot that alone held 100,000 files, until its room was back | 4.6 s |
| The hot write's p99 in those 5 s; before | 57 ms; 5 ms |

## A quota's slack in bytes

The slack is a time, so its bytes follow the rate. Writers of 1 MiB calls began on an empty tree, twice each.

| Quota, MiB | Overshoot of one writer, MiB | Of four |
|---|---|---|
| 16 | 15, 19 | 59, 67 |
| 100 | 3, 4 | 6, 11 |
| 1,000 | 2, 1 | 3, 14 |

The first row is the burst that reaches the limit within one pause of 250 ms. All ended well within the second that is promised.
