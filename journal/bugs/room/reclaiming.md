# `ENOSPC` on a disk that was not full

`ENOSPC` on a disk full of dead cells, and why a writer now waits.

## The problem

Outside testing overwrote one 32 MiB file in a loop on a 4 GB store, and got `ENOSPC` within 20 s.

An overwrite goes to fresh space, and only a checkpoint frees the old cells. A checkpoint began after 16 MiB of log, or after
30 s. Bulk cells bypass the log, so a quick writer could fill the disk with dead cells first. Lack of room did start a checkpoint,
but at that same moment the server told its clients that it was full, and they failed their writes.

So there were two faults: reclaiming began too late, and "no room just now" was reported as "no room". The second has more ways to
show. A deleted file is reaped seconds after `unlink` returns, and dead cells that share a block with live ones waited for the
scrub, whose pass can take weeks.

## What we do now

- A checkpoint also begins when the bulk cells since the last one amount to a quarter of the free room.
- A server with no room says whether it is **reclaiming**: whether a checkpoint, a punch or repacking may free something, or it has
  lately accepted a record that deletes data or takes a file's last name. It knows of that record before the `unlink` returns.
- While five servers have room or are reclaiming, a write or a create waits, for up to 30 s. It waits outside the inode's queue
  and is then tried afresh, so it holds no lock, and a relay's deadline does not matter.
- With less than a sixteenth of its disk free, a store **repacks**. It goes through its spans, and reads and moves only those
  that keep partly dead blocks.

Earlier checkpoints alone would have passed the reported recipe, and none of its relatives. We also thought of holding records
back in the server until there is room. But a holder takes three seconds without an answer for a failure, and a deletion would
queue behind the writes that wait for it.

## Numbers

Six real servers with 256 MiB of tmpfs each, which hold about 760 MiB of files; one run each, on a busy machine.

| Load | At 44b5a01 | Now |
|---|---|---|
| One writer overwrites 32 MiB in a loop | `ENOSPC` after 5.7 s | 6,464 MiB in 25 s; slowest write 0.05 s |
| Four writers on two mounts do that to one file | `ENOSPC` after 3.9 s | 9,184 MiB in 25 s; 0.05 s |
| Four writers each write 32 MiB and delete it, in a loop | `ENOSPC` after 2.9 s | 3,968 MiB in 25 s; 3.9 s |
| Four writers overwrite 16 KiB at random in 640 MiB | `ENOSPC` after 6.5 s | 1,333 MiB in 50 s; 0.06 s |

The waits of 3.9 s are for the reaper, which gives every client time to report that it has the file open.

## What we got wrong

At first, repacking moved what the scrub moves: small spans in a block that is a fifth dead. That passed a test with overwrites of
one stripe, and the last load above still got `ENOSPC`, after 16 s. Cells are not aligned to blocks, so each end of a hole keeps
part of a block whatever the hole's size. Moving the span beside a hole moves the hole's end, and gains nothing until two holes meet.

Repacking now also empties each 128 KiB region of the heap that has over 8 KiB dead in partly dead blocks. This is the share of
60,000 stripes that one store took before it said that it was full, overwritten at random 1, 4, 9 or 32 at a time:

| Live data, of 26 MiB of room | Moving single spans | Emptying regions too |
|---|---|---|
| 21 MiB | all | all |
| 22 MiB | all, 13%, 33%, all | all |
| 23 MiB | 4%, 8%, 20%, all | all |
| 24 MiB | 3%, 5%, 13%, all | all |

## What is left

- Some dead space stays: up to 8 KiB in a region, the ends of spans that are larger than a region, and whatever is less than a
  128th of the disk in all. So heavy random overwriting can still meet `ENOSPC` with some percent of the disk dead.
- The servers hear that an unlinked file has been closed with the client's next ping. On a full disk, another machine's write in the 0.7 s
  before that gets `ENOSPC`. [The machine's own writes wait](late-room.md).
- A pass of repacking reads every span's row. We have not tried it on a large store, where it may outlast the 30 s of a write.
- On a disk that is truly full, `ENOSPC` can come some seconds late if files have just been deleted.

## Why the checks missed it

The tests of a full disk only appended, and after deleting they retried until a write worked, which accepts the very fault. In the
simulator a disk is a terabyte until a fault fills it, and then any `ENOSPC` is allowed. The benchmarks ran on disks that 30 s
of writing could not fill. Now a cluster test overwrites and deletes several times what the disks hold, and retries nothing.
Two tests do the like to one store, which must go on saying that it is reclaiming for as long as it has no room.
