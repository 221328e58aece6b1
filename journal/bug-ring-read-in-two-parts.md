# A read through `io_uring` joined a file's old bytes to its newer tail

**Found by** the random histories, in CI.

**How it showed.** An asynchronous read returned six bytes. The first five had been overwritten before the sixth was appended, so the file had never held them together. SEMANTICS promises that such a read is atomic.

**Cause.** `io_uring` takes a short read of a regular file to be unfinished. It polls the file, reads the rest of the buffer with a second request, and adds the two results. It does so on every file system.
The second request reaches the mount only if the file has grown in between, which made the failure rare.

**Fix.** Each handle remembers a hash of its recent short reads (`quirks/short_reads.rs`). If a request asks for exactly the rest of one, the mount reads the whole range again at one moment.
If the first part is unchanged, it answers with the tail. Otherwise it answers `EINTR`, and the kernel returns the first part alone, which was right when it was read.

Only handles that `io_uring` has read are treated so. The mount now answers `FUSE_POLL`, and knows the ring's polls by their mask, which lacks `POLLHUP`. That needs no `/proc`, so it covers hidden callers too.

Two other ways were turned down on reading the kernel. A false end of file would be a stale answer if the request is the program's own, and nothing tells the two apart.
Answering "not ready" until the kernel gives the read to a blocking worker takes 256 requests, and fails a file opened with `O_NONBLOCK`.

**Cost.** Each `poll` of a file, and each read or write through a ring, makes one more request to the mount, and waits while the mount is paused. None goes to a server. Each short read is hashed.
A program that uses a ring, and itself reads exactly the rest of a buffer after the file has been both overwritten and extended, gets `EINTR` and must repeat the call.

**Test.** `a_short_read_through_a_ring_is_not_completed_from_a_newer_file`, in the cluster tests, holds the second request back while another mount writes. The histories' test is unchanged.
