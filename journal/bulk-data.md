# Bulk data: where the time goes

`sixfold bench frames` wrote about 160 MB/s beside 2 GB/s of reads, some frames took 3 s, and the slowest writer did
0.3 to 0.7 of the mean. The goals are 1 GB/s written, 3 GB/s read, 0.8 GB/s to one reader, and a p99 of 20 ms for hot writes
meanwhile. Only reading alone comes close.

Everything below ran on one 32-core virtual machine, with twelve servers on its one disk (ext4 with `discard` and no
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
not four, for as long as they live. We kept 32. In writes of 1 MiB the disk gets 1.52 to 1.60 bytes for each of the user's.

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

## Where it stands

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
