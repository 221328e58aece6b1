# Everyday programs: the cache, seals and write-behind

The designs are in [the cache](../decisions/mounts-cache.md), [seals](../decisions/seals.md) and [write-behind](../decisions/write-behind.md).
**The goal was twice CephFS's speed, and it is missed** for nearly all that writes, and for reading a file again outside a seal.

`sixfold bench everyday` and `scripts/time-programs` ran in turn on one otherwise idle machine of 32 cores, over loopback, with a writer's and a reader's mount.
Figures are medians of three, in seconds. CephFS is 16.2 through `ceph-fuse` with its caches on, in two runs. "Before" is 84b1574f and "now" is 99743799, which has other changes too.
Runs differ by up to a third, so smaller differences mean nothing. The last column has write-behind on, and what `time-programs` publishes is sealed before it is read.

| What | Local disk | CephFS | Before | Now | With both |
|---|---|---|---|---|---|
| Unpack 2,400 files | 0.06 | 7.8-9.1 | 14.8 | 11.0 | 9.9 |
| Remove them | 0.09 | 5.6-5.7 | 9.1 | 8.1 | 8.1 |
| Read them cold; warm | 0.02; 0.02 | 6.8-7.2; 2.3-2.5 | 3.4; 3.2 | 3.6; 2.9 | |
| 1,000 warm `stat`s | 0.002 | 0.57-0.64 | 0.65 | 0.60 | |
| Write 16 MiB by 8 KiB | 0.01 | 0.42-0.48 | 3.0 | 3.0 | 0.71 |
| Write 256 MiB by 128 KiB | 0.08 | 1.1-1.2 | 5.5 | 5.1 | 2.1 |
| Read it cold | 0.05 | 0.9-1.8 | 0.45 | 0.50 | |
| Again by 8 KiB; in eight threads | 0.06; 0.01 | 0.10; 0.02 | 5.9; 5.0 | 4.9; 2.5 | |
| Write six EXR frames | 2.2 | 4.8-5.3 | 30.5 | 23.9 | 8.8 |
| Read them | 1.2 | 4.4-4.6 | 4.0 | 3.2 | 3.4 |
| Save a USD stage of 500 assets | 2.0 | 20 | 22 | 21 | 22 |
| `rsync` numpy | 0.27 | 8.2-8.6 | 20 | 18 | 22 |
| `git clone` | 0.76 | 4.3-4.6 | 7.4 | 7.5 | 6.7 |
| Open the stage cold; again | 0.38; 0.37 | 1.2-1.4; 0.8-1.1 | 1.2; 0.96 | 1.2; 0.94 | 0.77; 0.49 |
| `import numpy` cold; again | 0.17; 0.17 | 1.0-2.0; 0.50-0.55 | 1.0; 0.68 | 0.93; 0.60 | 0.79; 0.32 |
| `git status` cold; again | 0.01; 0.01 | 2.4-2.7; 0.53-0.56 | 1.9; 0.55 | 1.6; 0.54 | 1.6; 0.02 |

Under a seal, a second read of 256 MiB by 8 KiB took 0.09 s against 0.05 locally. Reading 1,505 files again by their full paths took 1.0 s against 0.03, and a `stat` 150 µs against 3.
Each path still asks the mount about the seal's top and the directories above it. `git status` starts inside the tree, and so does not.

`peak` with 100 clients overloaded this machine at both commits: 11,300 and 12,300 operations a second before, and 12,400 in the one run that finished in time after. That shows no loss, and little else.
On a heavily loaded machine, `ls -l` of 2,000 frames in a folder that gains one a second fell from 2.4 s to 0.3 s.

## Again, just before release 0.3.0

The same steps ran three times on c6dbd965, each in turn on the four columns, on 32 cores that ran nothing else. A cell has the median in seconds, and for Sixfold the worst run too. **Nothing is clearly faster, and the goal is still missed.**
The host held the first run up for long. Its `bench everyday` with default settings gave up after the 60 s that it waits for a call, where the other two took 45 and 51 s for the whole day. So the first eleven rows have two runs in that column.

| What | Local disk | CephFS | Sixfold | With write-behind and seals |
|---|---|---|---|---|
| Unpack 2,400 files | 0.06 | 8.8 | 11.3, 14.0 | 13.6, 15.1 |
| List them with their attributes | 0.01 | 2.1 | 1.9, 2.1 | 2.3, 3.1 |
| Remove them | 0.10 | 6.0 | 8.0, 9.3 | 9.5, 10.5 |
| Read them cold | 0.02 | 7.4 | 3.2, 3.8 | 3.1, 5.2 |
| Read them warm | 0.02 | 2.4 | 3.0, 3.6 | 3.6, 4.1 |
| 1,000 warm `stat`s | 0.002 | 0.70 | 0.58, 0.59 | 0.73, 1.0 |
| Write 16 MiB by 8 KiB | 0.01 | 0.46 | 2.7, 3.6 | 0.70, 1.8 |
| Write 256 MiB by 128 KiB | 0.08 | 1.2 | 5.6, 5.6 | 2.0, 5.0 |
| Read it cold | 0.05 | 1.2 | 0.48, 0.58 | 0.57, 1.3 |
| Again by 8 KiB | 0.06 | 0.08 | 5.1, 6.2 | 5.9, 11.5 |
| The same in eight threads | 0.01 | 0.02 | 2.3, 3.0 | 2.8, 6.5 |
| Write six EXR frames | 2.0 | 4.9 | 28, 58 | 9.4, 9.7 |
| Read them | 1.2 | 4.4 | 4.4, 8.0 | 4.0, 4.3 |
| Save a USD stage | 1.9 | 20 | 36, 64 | 21, 24 |
| `rsync` numpy | 0.26 | 9.1 | 21, 23 | 20, 21 |
| `git clone` | 0.73 | 5.6 | 7.9, 8.3 | 5.4, 6.8 |
| Open the stage cold | 0.40 | 1.5 | 1.1, 1.3 | 0.73, 0.96 |
| Again | 0.31 | 0.92 | 1.0, 1.0 | 0.41, 0.63 |
| `import numpy` cold | 0.17 | 1.7 | 0.92, 0.98 | 0.61, 0.93 |
| Again | 0.17 | 0.57 | 0.68, 0.86 | 0.28, 0.51 |
| `git status` cold | 0.01 | 2.7 | 2.0, 2.1 | 1.4, 1.7 |
| Again | 0.01 | 0.61 | 0.56, 0.64 | 0.03, 0.03 |

Only the last six rows read a sealed tree. The USD stage took 22 s in its best run with default settings, which is what it took before.
Unpacking under write-behind took 13.3 to 15.1 s, against 9.9 above. The two builds did not take turns, so we cannot say whether that is a loss.

**The slow second read is not explained.** We had blamed the look at the caller, which a read of 256 bytes or more needs. But on that machine a cached read of 200 bytes took 168 to 330 µs, as long as one of 8 KiB, while a `stat` of three requests took 95 to 178.
On a machine with full cores the same three took 8, 30 and 28 µs. We have not checked whether the quiet machine's small reads had a look after all.

## What is left

These causes are inferred from the figures, and not profiled.

- A read or a write costs at least 150 µs here, and any other request 30 to 60. That bounds cached reads, early writes and paths into seals, so a larger cache and fetching ahead gain little over loopback. Their saved round trips are counted only in the simulator.
- Trees of small files are bound by creates, renames and changes of attributes, which write-behind does not cover.
