# A cheaper log entry, but not by half

What a small write costs the servers: a third less time and a quarter fewer bytes, where half was the aim.

## The problem

In the prototype of homes, a batched write of 1 KB cost the servers 260 to 320 µs and 17 KB on the wire. The profile was flat, led by allocating and copying. The aim was to halve both.
**Both are missed.** Through a home, such a write now takes about a third less processor time and a quarter fewer bytes.

## What changed

| Commit | Change |
|---|---|
| 21cb5fb | A form writes a live value straight to bytes, and reads one straight from them. Before, each message was first converted to a second value |
| | A replica accepts an entry that follows the last one at once, instead of passing it through the inode's buffer |
| | The memtable appends items, and usually leaves sorting them to the checkpoint. The WAL uses a batch's buffers again |
| | A fetch searches the index on its own thread, files stay open for reading, and the store caches four times as many replicas |
| 89a625d | A small entry's redundant fragments go round a ring of the four data servers, and not all six. So a stripe is sent as 10 fragments, not 12 |
| | A run's trailing zeros stay off the wire, which helps at the end of a file |
| 3d55a69 | A cold inode's row is read in a job before its lock is granted. That moves a wait, and saves no work |
| 694675a | A checkpoint begins at 64 MiB of WAL or 16,384 changed inodes, four times the old limits. A small disk lowers the first |

No figure was recorded for any one of these. The comparisons below are of whole versions, with all the other changes between them.

## What it gave

**Through one home.** This is the prototype's load. Forty clients without FUSE each keep eight writes under way, of 100 to 4,096 bytes, at random offsets in 320 files of 60 KB. There is one set, and all the files have one home.
For this run we turned off the home's advice to take the lock. The time is the six servers' `schedstat`, and the bytes are what all the sockets received, with TLS. The two versions ran in turn, three times for 8 s, on
32 cores with a load average of about 40.

| For each write | The prototype, a patch to 79eb0a9 | 666068e |
|---|---|---|
| The servers' processor time, µs | 335-346 | 206-241 |
| Bytes | 16,200-18,400 | 13,400-14,000 |
| Writes a second | 7,700-14,500 | 9,900-17,900 |

Minutes earlier the prototype had taken 280 to 341 µs, so the machine's other work moves these figures by a fifth.

Our first runs of the new code showed 127 to 139 µs, which looked like the half. But the clients were sending 15 KB for each write: each had taken its files' locks while filling them, so the leader's work was not
on the servers at all. In the table, a client writes files that another has filled, and sends 1.2 KB.

**On mounts.** `sixfold bench peak --only write --clients 256 --rate 960000 --library 160 --nodes FOLDER` makes 20,000 writes a second of about 1 KB, each client to its own files. It ran on 16 mounts and one set, three times
for 4 s with each version in turn, on 32 cores with nothing else to do. 79eb0a9 has no homes.

| | 79eb0a9 | e331857 |
|---|---|---|
| The servers' processor time for a write, µs | 364-380 | 342-358 |
| The mounts' | 243-248 | 300-306 |
| p50, ms | 17-109 | 2.8-3.3 |
| p99, ms | 373-759 | 50-139 |

The servers save only 7% here, and the mounts spend more than that. The old version had long queues at this rate, and so probably larger batches. We did not count them.

**In the test.** `a_small_write_keeps_to_its_bytes_on_the_wire` counts the encoded messages of a write of 1,000 bytes through the home, without TLS.

| | Bytes | The test's limit |
|---|---|---|
| Rewriting a file of 1,000 bytes | 5,203 | 5,500 |
| Appending | 9,486 | 9,800 |
| Overwriting inside a larger file | 13,492 | 14,800 |

Only the last is like the load that gave 17 KB, and only the first is under half of that.

## Why it is missed

**Bytes.** An entry carries whole stripes, however few of their bytes have changed. A write of 1 KB touches 1.24 stripes on average. Each is ten fragments of 1 KiB, and the home keeps only one or two for its own server.
That is 10 to 11 KB, before the forwarded write and the headers. To halve 17 KB, an entry would have to carry only the changed bytes, or do without the ring that lets a recovery decode it from three servers. We built neither.

**Time.** The changes made steps cheaper, but a write is still encoded, encrypted, sent, decoded and logged for six servers, with three quarters of the bytes. We have no profile of what is left.
