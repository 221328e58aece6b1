# Where a lone write's time goes

One write, microsecond by microsecond, and what made it quicker.

A lone writer's median should be at most 1.5 times the floor's, and open, write, close at most twice. **We did not get
there.** With one cluster on the machine, three rounds gave 1.58, 1.78 and 1.68 for the write, and 1.95, 2.21 and 2.11
for open, write, close. This entry says where the rest goes, and what did not help. [A second round](#second-round) came closer.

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
attributes, the open, and a flush. [The mount's entry](../decisions/mount.md) says why each is there. Lending files to the kernel,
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

## Second round

### The slowdown that was mostly not there

Three pairs of runs had shown 5183b4a 9 to 19% slower than 751a2b2. We suspected errands, the combiner's connections and mimalloc.
But one build's median moves by a quarter from one minute to the next. So we changed the method: several clusters stay up, and one
program gives each 60 calls in turn, in random order. Two clusters of one build then agreed within 3%.

| Write, p50 in µs, on a quiet machine | 751a2b2 | 5183b4a |
|---|---|---|
| In turns of 60 calls, three rounds | 939, 942, 973 | 965, 950, 992 |
| `bench lone`, one after the other, in the same rounds | 954, 942, 1,024 | 893, 942, 942 |

That leaves 1 to 3%, which we did not trace. A trace showed the sync still being done on the thread that read the record. With
glibc's allocator in the servers a write took 743 µs against 741, so it is not mimalloc either.

### Where the time goes

The mount spends 50 to 65 µs before its first send, and a server as long before its write. The profiles are flat, with no
function of ours above 0.7%, so we take it for cold caches. The scheduler's trace confirmed our old guess about the first send: the server is
woken on the mount's core and, having the higher priority, takes it for over 100 µs. Sometimes the second server does too.

These were timed in turns, on a shared machine. Each row has its own baseline.

| Write, p50 in µs | Without | With | |
|---|---|---|---|
| The mount at the servers' priority | 803; 732; 853 | 729; 675; 779 | kept |
| the same, beside a busy loop for each core | 1,005 | 792 | |
| The mount at -5; at -10 | 732 | 736; 720 | |
| Only its FUSE thread raised | 867 | 835 | both threads gave 809 |
| Servers that never preempt (`SCHED_BATCH`) | 803; 732; 853 | 700; 633; 720 | the best, until: |
| the same, beside a busy loop for each core | 1,005 | 15,147 | |
| Short time slices for the mount; long ones for the servers | 853 | 927; 895 | |
| The mount pinned to one core | 824 | 741 | not a choice that we can make for others |
| Optimized across crates | 663, 679 | 639 | kept; the build takes about twice as long |
| The log kept open | 715 | 690 | kept |
| the same, with `O_DSYNC`; through the page cache | 715 | 689; 702 | |
| Huge pages for a server's heap | 741 | 715 | but 40 MB resident, not 19 |

One `io_uring` call for all six sends would also keep the mount on its core, but only on kernels that never preempt inside a system
call. Not built.

The open log belongs to one job at a time, so errors are still not shared. A server checks that the file still has a name, or it
would go on acknowledging writes after its folder was deleted.

We also found that any reply that was ready, such as a grant, sent the next sync to a disk thread. That happened in every create.
Now the reply goes first, and the sync follows on the same thread. We did not time that alone.

### What it gained, and cost

Three rounds on a quiet machine, each build on a cluster of its own. The floor was 481, 428 and 479 µs.

| | Before (cb30123) | After, `--nice 0` | After |
|---|---|---|---|
| `lone` write, p50 µs | 1,012, 827, 864 | 877, 795, 897 | 745, 717, 737 |
| over the floor | 2.10, 1.93, 1.80 | | 1.55, 1.68, 1.54 |
| open, write, close | 1,237, 1,008, 1,032 | 1,081, 975, 1,098 | 942, 889, 918 |
| over the floor | 2.57, 2.36, 2.15 | | 1.96, 2.08, 1.92 |
| write, timed in turns | 976, 760, 818 | 916, 711, 747 | 873, 673, 727 |
| `manifest`, writes a second | 14,489, 15,729, 15,035 | 15,808, 16,111, 15,047 | 15,223, 15,166, 15,077 |
| `peak`, 43 clients: hot write p99 ms | 5.7, 6.0, 5.9 | 5.7, 9.7, 30 | 5.7, 5.5, 6.7 |
| 120 clients | 82, 141, 86 | 31, 35, 61 | 47, 50, 124 |

When many mounts share the servers' machine,
their priority seems to cost: `manifest` lost 4 to 8% in four of six pairs. So `dev` now leaves mounts at the ordinary priority once
they outnumber its cores, and on this machine the last three rows would come from the middle column.

The finished code, against 91e4aa4, in three more rounds. The floor was 498, 481 and 461 µs.

| | Before | After |
|---|---|---|
| `lone` write, p50 µs | 905, 868, 926 | 836, 844, 803, or 1.68, 1.75 and 1.74 times the floor |
| open, write, close | 1,130, 1,073, 1,130 | 1,036, 1,057, 999, or 2.08, 2.20 and 2.17 times |
| `manifest`, writes a second | 15,041, 15,628, 15,752 | 14,590, 16,952, 17,202 |
| `peak`, 43 clients: hot write p99 ms | 5.8, 5.2, 5.4 | 5.8, 5.7, 5.3 |

**So a write is about a tenth quicker, and both targets are still missed:** the write in all six rounds, and open, write, close in four.
