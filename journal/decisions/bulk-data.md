# Bulk data: where the time goes

Status: current.

Why frames are bound by syncs and wake-ups, and how streams keep out of the way.

`sixfold bench frames` wrote about 160 MB/s beside 2 GB/s of reads, some frames took 3 s, and the slowest writer did
0.3 to 0.7 of the mean. The goals are 1 GB/s written, 3 GB/s read, 0.8 GB/s to one reader, and a p99 of 20 ms for hot writes
meanwhile. It took two rounds, and [the second](#second-round) ends with where it stands.

The first round ran on one 32-core virtual machine, with twelve servers on its one disk (ext4 with `discard` and no
journal) and encryption on. Other work used both all the time, at load averages of 27 to 130. Runs lasted up to
4 s, and two runs of one build could differ twofold, so trust only large differences.

## Writing is bound by syncs, not by bytes

We suspected that reads starved the writes, or that copies cost too much. But writers alone got only 210 to 219 MB/s
(load 76 to 82), and in their profile switching and waking threads took over 40% of the servers' time, and copying,
zeroing, checksums and decryption about 10%.

The cause is arithmetic. A writer waits for each `write`, and its chunks are 64 KiB to 1 MiB, which comes to 141 KiB a
call. So 1 GB/s is 7,000 calls a second, each synced on six servers: 42,000 durable writes, or about 60,000 syncs, since
bulk cells and their entry are synced apart. `fio`, appending with direct writes and a sync after each, got this at load 29:

| Files at once | Each write | Syncs a second | MB/s |
|---|---|---|---|
| 12 | 36 KiB | 14,900 | 547 |
| 48 | 36 KiB | 22,600 | 832 |
| 12 | 260 KiB | 6,000 | 1,605 |

This disk therefore allows eight such writers 250 to 400 MB/s, and large writes 1,605 / 1.5 = 1,070 MB/s. It also explains
the slow frames and the unfairness: 50 MB in chunks of 64 KiB is 760 calls of 2 to 4 ms, and fairness counts frames.

Megabytes a second in two alternating rounds, at load 69 to 84:

| | Eight writers | One writer |
|---|---|---|
| cells synced, then their entry | 219, 210 | 61, 70 |
| **both synced side by side** | 230, 230 | 82, 70 |
| that, and 16 cells count as bulk | 246, 207 | 61, 61 |

**Side by side** hoped for a factor of two, and gave under a tenth: it removes a wait but no sync, and all servers share
the disk. It should do more with a disk for each server, which we have not measured. A restart already forgot a pending
record with bad cells, so a crash between the two syncs needed nothing new. It costs one thing: the log can now name cells
that were written and never synced, so a restart syncs the newest segments before it shows them to anybody.

**A lower threshold** would stop writes of 64 to 127 KiB from going through the log, and so reaching the disk twice. It
cut the servers' writes by a tenth to a third, but was no faster, and 16 cells with their checksums take five blocks,
not four, for as long as they live. We kept 32, until the second round. In writes of 1 MiB the disk gets 1.52 to 1.60 bytes for each of the user's.

**Allocating ahead** with `fallocate` made no difference to `fio` (506 against 498 MB/s, load 52), so we did not build it.

**Not built:** putting the entry in the padding after its cells, for one sync in place of two. By the count of syncs it
would give at most 1.45 times, and replay would have to follow the log through the heap.

## Reading is bound by processor time

A gigabyte costs the servers 1.6 to 2.2 s and the mount 1.2 to 1.6 s, spread over copies (page cache, checking, encoding,
TLS, socket, and the same back), with no large item. A mount does its share under one lock, which is what limits one
reader. We made the read-ahead grow eightfold instead of twofold, looked cells up by run instead of by stripe, and
removed a copy from the outbox and another from the store. None of these stood out from the noise by itself.

**With two servers down** a mount took 2.8 s a gigabyte. The code's comment said that the compiler vectorized it, but
timing it alone showed 0.88 GB/s with two data cells lost, and 2.3 with one. Written as loops in place, the same
arithmetic runs at 4.4 and 22 GB/s, and the mount takes 1.5 to 2.0 s.

## Small writes beside a stream

Bulk cells shared 32 threads with reads, and a read-ahead could fill them all. Bulk cells now go with the log's syncs, and
large reads have four threads of their own, which bounds what a write can find ahead of it at the disk and at the server's
lock. With two threads, eight cold readers got 1.0 to 1.4 GB/s, and with four 1.5 to 1.6. A turnstile in front of the lock,
tried instead, showed nothing.

The goal is missed. Beside `frames`, a manifest written 400 times a second had a p99 of 184, 48 and 165 ms before, and of
101, 44 and 72 ms after, in alternating runs at load 38 to 41; other runs of the new code gave 83 and 252 ms. Beside
readers only it had 25 to 35 ms, and beside writers only 40 to 55. Alone it had 4 to 17 ms in those minutes. We have not
separated the shared disk from the shared processors, and nothing yet slows a stream down for the sake of small writes.

## An idle mount

After streaming, mounts stayed at 70 to 125 MiB: a full cache, and what glibc kept. Now a client that has had no call for
5 s cuts its cache to an eighth, large files first, and the mount calls `malloc_trim`. That left up to 61 MiB, and with
glibc held to one arena 13 to 19. The price is that a working set over 8 MiB is fetched again after a pause.

## After the first round

One run of each, at load 29 to 38. `dd` used blocks of 1 MiB. `fio` read the disk at 2,493 MB/s.

| MB/s | Written | Read |
|---|---|---|
| `frames` | 228 | 2,056 |
| `frames`, writers alone | 299 | |
| `frames --rate 1`; with one reader | | 2,959; 524 |
| `dd`, 1, 8 and 24 writers | 281, 711, 938 | |
| `dd`, one reader: from the disk, from the servers' memory | | 671, 708 |
| `dd`, eight readers: the same | | 1,591, 3,080 |
| `dd`, two servers of each set down: one reader, eight | | 703, 2,578 |

`smallfiles` on two mounts took 1.3 s to unpack, 74 ms to list and 0.62 s to remove, at load 39. GlusterFS took 6.7, 4.4 and
1.1 s, at load 14 to 17. Removing is far from five times as fast: an unlink is two durable round trips, one after the
other, and each took 1 ms while the floor was 0.5.

## Second round

Two machines were used, both virtual, with 32 cores and one disk for all twelve servers. The **busy** one is that of the
first round, at load 25 to 120. The **quiet** one has AMD processors and ran nothing else, though its host did. Trials
are single runs of 3 s unless two figures are given, so a difference of a fifth means little.

### What the disk allows

`fio` on the busy machine, with direct writes. 36 KiB is one server's share of a mean call, and 48 files stand for eight
writers on six servers each. The last column divides by 1.5.

| Files | Each write | Writes a second | MB/s of user data |
|---|---|---|---|
| 48 | 36 KiB, appended and synced | 20,300 | 497 |
| 48 | the same, into space from `fallocate` | 22,300 | 549 |
| 48 | 36 KiB, overwritten and synced | 29,400 | 721 |
| 48 | 36 KiB, appended and never synced | 42,200 | 1,036 |
| 48 | 260 KiB, overwritten and synced | 6,500 | 1,151 |

The disk takes 40,000 to 54,000 requests a second of any small size. 1 GB/s in `frames` is 42,000 durable writes, each of
which needs a flush as well. A trace of writers alone showed 3.9 requests for each write to the heap: the cells, the log,
1.3 blocks of ext4's own, and 0.4 flushes. Hardly any two records shared a write.

### The disk is not all that limits writing

We expected fewer requests to give a factor of two. Writers alone, in MB/s:

| | Quiet | Busy |
|---|---|---|
| as it was | 200, 230 | 223, 228, 233, 254 |
| one write to the heap at a time, so that records gather | 229 | |
| that, and their entries wait to share a frame | 229 | 229 |
| that, and 16 cells are bulk | 234, 284 | 257 |
| that, with `fallocate` 16 MiB ahead | 200 | 210 |
| that, through the page cache instead | 200, 262, 262 | 242 |
| that, with no hole ever punched instead | 221 | 208 |
| one at a time, 16 cells, and **no log entry at all** | 270 | 320, 334 |
| as it was, with **no disk**: the servers on tmpfs | 562 | 692 |

The last two rows are bounds, not designs. The first of them is the most that putting an entry beside its cells could give.
That is 0 to 40%, for a new format in which damage to the heap would cut the log short, so we did not build it.

The other shows that no store can reach the goal here. Eight writers that wait for each call need it back in 1.1 ms, and
with no disk it takes 1.6 to 2.0: a call goes through FUSE, six encrypted sends, six servers and back, and on these machines
each wake-up on the way costs about 50 µs. With the disk it takes 4 to 5 ms. Larger calls do better: eight `dd` with blocks of
1 MiB write 620 to 650 MB/s on the quiet machine, while also making their random bytes.

We kept the gathering. We also tried a threshold of 16 cells (91744f3), so that a write of 64 KiB reaches the disk once. Neither made writing
measurably faster. The threshold has a lasting price: 16 cells that share their write with nobody take five blocks, so a
file that one program wrote 64 KiB at a time takes 1.9 times its size, not 1.5. Filling up the last block with the next
write would cure that, but a power cut could then tear the same saved stripes on all six servers. Room is what an erasure code is for,
so the threshold went back to 32 cells, and writes under 128 KiB reach the disk twice.

### Hot writes waited for readers, at the server's mutex

We blamed the disk's queue, and then the punching of holes. But with the servers on tmpfs hot writes were no better. On the
quiet machine, a manifest written 400 times a second:

| Beside | p50, ms | p99, ms |
|---|---|---|
| nothing | 1.7 | 5.0 |
| writers of frames | 4.2 | 12 |
| readers of frames | 5.7 | 21 |
| both | 13 | 47 |
| both, on tmpfs | 10 | 59 |
| both, with one thread for large reads instead of four, and gathering | 4.8 | 14 |

Each of those threads encrypted and sent its 256 KiB under the server's mutex, and every step of a hot write queued behind
them. One thread is no cure, because reads from the disk then go in single file and `frames` read only 1.5 GB/s. So a client
that sends or is sent 128 KiB at once is now moved to one of two **lanes for streams**, and goes back within two quiet
seconds. Its messages are then encrypted neither under the mutex nor on a thread that small ones need. What one server
sends to another, as in healing, still is.

Cells also used to be written round the page cache, so each frame was read back from the disk that the syncs were waiting
for. Written through it, `frames` read 2.2 GB/s against 1.9 to 2.1, and with one thread for large reads 2.4 against 1.4 to 1.6.
So the figures for reading are those of data that the servers still have in memory.

### One reader

A mount spent 1.1 s a gigabyte on receiving and decoding, and as long on answering the kernel, in turns under one mutex. Now
the network thread reads and decrypts large messages before it takes the mutex, through a **tap**. The first read of a file
also starts the read-ahead when it is asked, not when it is answered. We did not time those two apart.

What is left is FUSE. On the busy machine `fio` read a file that the mount had wholly in its cache at 591 MB/s in calls of
64 KiB, 1,474 in calls of 256 KiB and 1,913 in calls of 1 MiB. The reader in `frames` has a mean call of 141 KiB, and itself
spends 0.45 s a gigabyte on checking, which together allow about 0.7 GB/s. Letting the FUSE thread spin for 300 µs after a
read gave 534 against 556 MB/s on the quiet machine and 522 against 448 on the busy one, and was dropped.

### Where it stands

`scripts/time-streams` on the quiet machine: medians and ranges of three alternating runs, in MB/s.
[The raw lines](../../results/one-machine/streams.txt) include an earlier comparison, on a busy host, in which nothing stood out
but one reader, and hot writes had a p99 of 27 to 101 ms.

| | Before | After | Goal |
|---|---|---|---|
| `frames`, written | 165 (140-174) | 170 (165-180) | 1,000 |
| `frames`, read | 1,902 (1,809-2,061) | 2,240 (2,237-2,276) | 3,000 |
| hot write p99 meanwhile, ms | 26 (21-64) | 18 (17-23) | 20 |
| writers alone | 272 (265-285) | 257 (257-260) | |
| readers alone | 2,701 (2,589-2,712) | 3,040 (2,979-3,158) | |
| one reader | 473 (465-507) | 631 (562-637) | 800 |
| `dd`, eight writers | 637 (618-647) | 644 (619-648) | |
| `dd`, eight readers | 2,542 (1,217-2,695) | 3,417 (3,356-4,009) | |
| `dd`, one reader | 824 (604-842) | 766 (641-799) | |
| `dd`, two servers of each set down, eight readers | 3,382 (1,697-3,448) | 3,210 (2,940-3,391) | |
| the same, one reader | 618 (535-624) | 547 (531-562) | |

Writers alone lost a twentieth, and one `dd` may have lost a tenth. Both now wait for a lane's thread to wake for each reply,
but we have not shown that to be the cause.

**Small writes may have paid too.** Timed straight after `frames`, while its files were being freed, `lone` had a p50 of 0.94 to
1.04 ms against 0.89 to 0.93 before, and `manifest` did 10,300 to 10,800 writes a second against 10,500 to 13,200. On fresh
clusters on the busy machine the ranges overlap: 1.04 to 1.31 ms against 0.96 to 1.56, and 10,300 to 11,200 against 8,700 to
15,700. We have not timed fresh clusters on the quiet one, so a cost of about a tenth is neither shown nor ruled out.
