# What the kernel's requests leave out

Status: current.

Proofs for the [kernel's limits](../../docs/limits.md) on directories. Those on writes and positions hold only for a mount that cannot [read the ring](forecasting-hidden-writes.md).

## A ring's position

`io_uring` takes offset -1 for the file's position, copies that into the call's `ki_pos`, and copies `ki_pos` back afterwards.
Where `fuse_direct_IO` leaves `ki_pos` alone, the position never moves. A `WRITE` holds a handle, an offset, a length, the
descriptor's flags and a lock owner, so two such writes are the same requests as two writes that name offset 0. The first pair
must end as `1234`, and the second as `34`. No file system can tell which is meant, or refuse one without the other. A reply holds
only a length. Reads are alike.

A file that is opened without `FOPEN_DIRECT_IO` takes another path, unless the program asks for `O_DIRECT`. But that path cuts an
append of 200 bytes at a page's edge, and answers reads from the cache.

## The last piece

A request holds a fixed number of the caller's pages, and each buffer takes at least one. `fuse_write_in` does not say how many
buffers it had, or whether more follow. A plain call sends its next piece only after the answer, and that answer means "saved"
if the piece was the last. A short answer ends the call. So a mount that can read neither the call nor its memory must commit
each piece before it learns of the next, and **a crash can come in between.**

Short of a crash, readers can be kept out until the next piece has come or the call has returned. The mount [does so](hiding-tears.md).
If it falls silent in between, others cannot tell that from a crash after the last piece. They must go on within 10 s, and must show
a piece that may have been acknowledged as a whole write. With `fs.fuse.max_pages_limit` at 2,304, a mebibyte in 1,024 buffers fits one request.

## A moved directory

`getcwd` and the links in `/proc` walk the kernel's tree of names, and send no request. Only a lookup of the new name moves a
directory there, so the mount makes one when it is told of the move. It cannot in three cases.

- **It is stopped or cut off.** It hears nothing, and the mover may not wait for a silent machine.
- **Its kernel is renaming between directories.** `__d_unalias` only tries for the file system's rename lock, and for the old
  parent's. A rename holds the first until it is answered. If two machines move each other's working directories at once, each
  kernel can follow only after its own rename has returned. So one rename returns first.
- **Its programs keep changing the old parent.** Each takes that lock before its request is sent, so the mount cannot hold one back.
  Two that take turns leave the lock never free.

A call that uses the directory does send a request, and waits for the move. If a lock stays taken for that long, the call can get
a second node, which has none of the mounts beneath the first. So where there are such mounts it gets `ESTALE` instead.
