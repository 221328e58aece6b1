# Bytes that `read` put into a shared mapping were lost

**Found by** an attempt to break the fixes for [mapped files](write-back-undoes-a-write.md).

**How it showed.** A program read a file straight into a mapping of another, while a second thread opened the mapped file. After `msync`, some of the bytes were missing from both the mapping and the file.

**Cause.** Reads use direct I/O, so the kernel pins the buffer's pages before it sends the request (`fuse_get_user_pages`). `invalidate_inode_pages2` takes a page out of the cache whether or not it is pinned.
The reply is then copied into a page that belongs to no file, and nothing writes it back. The kernel invalidates at an `open`, on a new size or mtime, at a `write` to the same page, on the mount's notifications, and at every `mmap`.

**What cannot work.** The pages cannot be kept in place: `fuse_file_mmap` invalidates a direct-I/O file with no request, and no flag turns that off. Holding write-backs while reads are under way comes too late, because the first
page of a buffer can go while the kernel is still faulting in the last, before the mount has heard of the read. And no reply makes the kernel pin again.

**Fix.** The mount commits such bytes itself. While any file is open for reading and writing and has cached pages, a direct read looks in `/proc` for its caller's buffers, and for writable shared mappings of this mount among them.
For each part that lands in one, the mount has the kernel drop those pages, which commits earlier stores, then commits the bytes, drops the pages again, and only then replies. This covers `read`, `pread`, their vectored forms and `io_submit`.
If the bytes cannot be committed, the read fails.

**Relatives.**

| The call | What happens |
|---|---|
| `recv`, a read from a pipe, `vmsplice` from a pipe, a buffered read from any file system | Safe. They copy through the page tables, as a store does |
| A read from the volume through `io_uring`, by a caller that `/proc` hides, or one of two reads of the same bytes in one `io_submit` | **Open.** Nothing shows the mount the buffer |
| An `O_DIRECT` read from another file system, a read from another FUSE mount, `process_vm_writev` | **Open.** They pin in the same way, and the mount gets no request at all |

The open cases are Sixfold's to answer for, since a local disk invalidates only for an `O_DIRECT` write. They need a kernel that leaves a pinned page in the cache.
A test shows that no answer of the mount's can close them: it pauses the mount, has an `mmap` drop a pinned page, lets the bytes land, and only then resumes the mount. These rules need no `/proc`, and each falls short:

| The rule | Why not |
|---|---|
| Never drop a mapped page, but refresh it with `FUSE_NOTIFY_STORE`, and fetch its stores with `FUSE_NOTIFY_RETRIEVE` | It would spare the drops at locks and at other machines' changes, but not the one at `mmap`. Notices name no bytes, so each would cost a read of all that is cached. This was not built |
| Keep a reference to each page that is written back, and look at it later | Nothing says when a pin ends, and the mapping would show old bytes after the call had returned |
| Fail a read whose buffer is unknown, if a page was written back meanwhile | It would fail reads into ordinary memory, and other file systems' reads do not come here |
| Refuse the mapping | The kernel reports no `mmap`. It can only refuse all shared mappings of the mount, which SQLite and LMDB need |
| Open files without `FOPEN_DIRECT_IO` | The choice falls at `open`, before any `mmap`. Writes would be split at the edges of pages, and reads could be old |

**Cost.** While such a file is in use, each direct read on that mount takes a hop to another thread and a look at the caller's `maps`: 209 µs for a small read on a busy machine, where it took 36.
Reading that list as text took 8 ms for a caller with 2,000 mapped files, so from Linux 6.11 on the mount asks only about the buffer's addresses. A read into a mapping waits for a commit.

**Tests.** The three `*_read_into_a_mapping_*counts_*` in `posix/mappings.rs`, which failed before. Two more show what is left: one through `io_uring`, and one from another file system.

**Since then,** [page leases](../../decisions/page-leases.md) have replaced the handling of cached pages. That entry says what is left.

**A later attempt to make the loss an error** failed too. It was reasoned, and not built.

| The idea | Why not |
|---|---|
| Fail a hidden read if its process has a writable mapping whose pages were dropped meanwhile | An `mmap` drops clean pages with no request, and a page can go before the read's request comes. Reads into ordinary memory would fail too |
| Drop with `POSIX_FADV_DONTNEED`, which spares pinned pages | It spares mapped pages too, so a recall would never end |

A read from another file system sends this mount nothing that it could fail. The test that demanded the loss now demands the bytes, as the known issue `read-into-mapping`.
