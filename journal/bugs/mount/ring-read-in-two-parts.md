# A read through `io_uring` joined a file's old bytes to its newer tail

**Found by** the random histories, in CI.

**How it showed.** An asynchronous read returned six bytes. The first five had been overwritten before the sixth was appended, so the file had never held them together. SEMANTICS promises that such a read is atomic.

**Cause.** `io_uring` takes a short read of a regular file to be unfinished. It polls the file, reads the rest of the buffer with a second request, and adds the two results. It does so on every file system.
The second request reaches the mount only if the file has grown in between, which made the failure rare.

**Fix.** Each handle remembers a hash of its recent short reads (`quirks/short_reads.rs`). If a request asks for exactly the rest of one, the mount reads the whole range again at one moment.
If the first part is unchanged, it answers with the tail. Otherwise it answers `EINTR`, and the kernel returns the first part alone, which was right when it was read.

Nothing is refused until a ring has been used on the mount. The mount answers `FUSE_POLL` until then, and knows a ring's poll by its mask, which lacks `POLLHUP`. Nor is a caller refused that `/proc` shows to be in a plain read.

Two other ways were turned down on reading the kernel. A false end of file would be a stale answer if the request is the program's own, and nothing tells the two apart.
Answering "not ready" until the kernel gives the read to a blocking worker takes 256 requests, and fails a file opened with `O_NONBLOCK`.

**Tried against the fix.** An independent test by a model found three faults in its first form. It answered every poll, to know which handles a ring reads, but a ring polls 256 times for each write: `fio` fell from 1,200 writes a second to 70.
It missed buffers of over 256 pages, whose second request ends elsewhere. And it remembered only 64 reads. The first two are fixed. The limit is now 1,024.
No limit can be removed without unbounded memory, since the kernel does not say when a short read has ended. Refusing whatever has been forgotten would fail every program that follows a growing log.
A second model found that a `select` for writing passed for a ring, and that a read across the first mebibyte of a followed file was not remembered. Both are fixed.

**Beyond 1,024 reads.** The handle now keeps the range in which forgotten reads ended, and the length of their longest rest. A ring's read that fits both gets `ESTALE`, so the kernel returns the first part alone.
A follower is not refused after all, since it asks for a whole buffer, which is longer than any rest. Another small read in that range can be, until the file is opened again.

**Cost.** Until a ring is used, each `poll` of a file is a request to the mount, and waits while that is paused. Each short read is hashed.
A program that reads exactly the rest of a buffer, after the file has been both overwritten and extended, gets `EINTR` and must repeat the call: if it uses a ring, or is hidden from `/proc` on a mount where some program does.

**Tests.** `a_short_read_through_a_ring_is_not_completed_from_a_newer_file`, in the cluster tests, holds the second request back while another mount writes. `a_write_through_a_ring_does_not_poll_the_mount_hundreds_of_times` is beside it. The histories' test is unchanged.
