# A large write tore a stripe

The kernel cut a large write inside a stripe, and a reader saw the first part alone.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** A program wrote 1 MiB from a buffer that starts 16 bytes into a page. Another machine read a stripe with 4,080 bytes of that write and 16 of the one before.
An aligned buffer did the same at an unaligned offset, and so did a `writev` of over 256 buffers.

**Cause.** A request holds 256 pages of the caller's memory (`fuse_get_user_pages`), so the kernel cuts a call wherever those end. Each piece was committed by itself.

**Fix.** `ops/pieces.rs` makes its own cuts. When a piece fills its request, the mount finds the call's buffers in `/proc`, reads on in the caller's memory, and commits up to
the end of the call or to the last stripe's edge within 1 MiB. It skips those bytes when the kernel sends them. So a call of up to 1 MiB is one change, whatever its buffers.

The mount must not commit what the kernel will never send. It stops at `RLIMIT_FSIZE` and at memory that the caller cannot read, and it first checks that the piece is the start of those buffers.
If a later commit fails, the call ends short, with exactly the bytes that were committed. A caller that is killed may have written more than the kernel had counted, and is told nothing.
A `copy_file_range` that is too long for one commit now stops at a stripe's edge too.

**Cost.** A write of 256 bytes or more reads `/proc/TID/syscall`, which only those at the end of a file did before. A call of several pieces has up to 1 MiB of each copied a second time, on another thread.
On a busy machine, the median overwrite of 4 KiB went from 1.8 ms to 2.2, an append of 1 KiB from 3.7 to 4.2, and a write of 8 MiB from 93 to 108. Those figures include the watches, and other fixes of the time.

**What is left,** and why. For `io_uring` and hidden callers the mount has only the request, and that does not say whether another piece follows (`fuse_write_in`). It has three answers to a piece that ends inside a stripe:
- *Commit it all.* The stripe is torn until the next piece. This is what it does, but now under the file's exclusive page lease, which keeps readers out until that piece is committed or the call has returned. [A crash remains](../../decisions/unmarked-requests.md#the-last-piece).
- *Answer short,* at the stripe's edge. `fuse_direct_io` then ends the whole call. A program that does not check the count of a write to a regular file would lose the rest, which is worse.
- *Keep the last bytes for the next piece.* If none comes, they have been acknowledged and not committed.

A `max_write` of 1020 KiB would help such callers only at aligned offsets, and would take the atomic aligned mebibyte from them. It also needs a change to `fuser`, which derives the pages of a request from `max_write`.

**Tried against the fix.** Writes of several mebibytes from a mapping of the same file and of another, from four threads through one descriptor, and under a signal every millisecond. Lists of 1,024 single bytes, and
of empty buffers. Appenders that were killed in mid-call. None was short, and each byte was there once.

**Tests.** In `posix::writes`: `a_large_write_from_an_unaligned_buffer_tears_no_stripe`, `a_large_write_has_each_of_its_bytes_once_and_in_place` and `a_large_write_that_ends_early_has_written_exactly_what_it_reports`.
`a_hidden_callers_large_write_tears_no_stripe` covers the lease.
