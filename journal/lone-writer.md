# Where a lone write's time goes

A lone writer's median should be at most 1.5 times the floor's, and open, write, close at most twice. **We did not get
there.** With one cluster on the machine, three rounds gave 1.58, 1.78 and 1.68 for the write, and 1.95, 2.21 and 2.11
for open, write, close. This entry says where the rest goes, and what did not help.

The times are from a quiet 32-core virtual machine, with all six servers on its one disk. The build was e34bb57 with
each variant behind a switch.

## A timeline

The mount and the servers noted the time at each step of every write. These are medians, in µs from the moment that
the mount has the kernel's request. The floor in the same rounds was 520, 549 and 594 µs.

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| the record is drafted | 17 | 20 | 22 |
| the first send begins | 35 | 43 | 46 |
| the second send begins | 137 | 152 | 155 |
| the sixth send begins | 237 | 276 | 291 |
| the fifth server is awake | 284 | 335 | 347 |
| the fifth has decrypted, checked and framed the record | 347 | 407 | 422 |
| the fifth has opened its log | 363 | 428 | 441 |
| the fifth has written | 512 | 599 | 620 |
| the fifth has synced | 688 | 802 | 835 |
| the mount answers the kernel | 767 | 909 | 931 |
| the whole `write`, as the program timed it | 819 | 975 | 995 |

No one step is to blame. The disk takes about 350 µs, the sends about 250, and the server's own work about 80.
Encoding takes 40, and the way back to the program over 100. Much of that is the waking of idle cores, which is dear
on a virtual machine. The floor sends and syncs too, but it does not cross FUSE.

The first send takes 100 µs and the others about 30. The second begins just as the first server starts its write, so
it looks as if the kernel wakes that server on the mount's own core, and the mount waits until it blocks. That cannot
happen between machines. We suspected the servers' raised priority, but without it the first send still took 93 to 100
µs. The whole write was then 1.67, 1.57 and 1.58 times the floor, which does not clearly differ.

Open, write, close adds 190 to 260 µs. `strace` shows four more requests that the program waits for: a lookup, the
attributes, the open, and a flush. [The mount's entry](mount.md) says why each is there. Lending files to the kernel,
as directories are lent, could save two at most. We did not try it.

## What we tried

Here fourteen clusters were up at once, and each was timed for 2 s in random order while the rest idled. Every figure
is higher than above, so compare them only with each other. The first two rows are the same build, and show the noise.
The floor was 598 to 627, 651 to 672 and 557 to 565 µs.

| | write, p50 in µs | open, write, close |
|---|---|---|
| unchanged | 1,180, 1,368, 1,147 | 1,499, 1,712, 1,466 |
| unchanged, again | 1,262, 1,303, 1,106 | 1,589, 1,688, 1,434 |
| no encryption | 1,073, 1,360, 1,114 | 1,384, 1,704, 1,442 |
| no spares | 1,147, 1,540, 1,163 | 1,507, 2,023, 1,499 |
| one record in flight | 1,253, 1,417, 1,212 | 1,581, 1,827, 1,548 |
| four records in flight | 1,270, 1,401, 1,130 | 1,663, 1,786, 1,417 |
| the log kept open | 1,040, 1,245, 1,163 | 1,360, 1,573, 1,466 |
| kept open, with `O_DSYNC` in place of `fdatasync` | 1,122, 1,450, 1,130 | 1,442, 1,835, 1,434 |
| kept open, through the page cache | 1,229, 1,434, 1,081 | 1,655, 1,917, 1,401 |
| every sync on a disk thread | 1,139, 1,319, 1,204 | 1,393, 1,606, 1,499 |
| the mount's network thread spins for 100 µs | 1,229, 1,393, 971 | 1,630, 1,876, 1,319 |
| its FUSE thread spins for 100 µs, except after writes | 1,188, 1,343, 1,032 | 1,483, 1,704, 1,319 |
| both spin, for 500 µs during a write | 1,016, 1,180, 938 | 1,401, 1,688, 1,335 |
| the servers spin for 500 µs | 889, 1,163, 795 | 1,262, 1,679, 1,130 |

Only long spins won in every round. Spinning servers reached 1.45, 1.76 and 1.42 times the floor, for about 40 to 50%
more CPU. We did not keep that: the floor would gain from spinning too, so it would improve the ratio more than the
design. Keeping the log open looks good in two rounds, but the timeline puts the opening at about 20 µs, and opening
it afresh is what keeps one job from using up another's error.

## The sync on the network thread stays

While only one client is talking, a server syncs without waking a disk thread. The table above cannot see that, and we
had meant to remove it if so. The timeline can. The first server starts its sync 47, 56 and 58 µs after waking,
against 113, 121 and 123 µs with the hand-over. The whole write took 819, 975 and 995 µs against 999, 1,098 and 1,098,
or 1.58 to 1.78 times the floor against 1.80 to 2.01. We do not know why the two experiments differ.

With 40 writers it should not come into play, and `manifest` ran at 11,302, 9,360 and 9,493 a second with it, and
11,008, 9,321 and 8,817 without.
