# A large write from an unaligned buffer tears a stripe

**Open.** Nothing below was run; it follows from the kernel's source and `fuser`'s.

**How it shows.** A program writes 1 MiB from a buffer that starts 16 bytes into a page. Another machine reads a stripe with 4,080 bytes of that write and 16 of the one before.

**Cause.** A request holds 256 pages of the caller's memory, so the kernel cuts the call 16 bytes short of a stripe's end. Each piece is atomic by itself.

**What was weighed.**
- *A `max_write` of 1020 KiB* would put the cuts on stripes, if the call's offset is on one and a request still held 256 pages. But `fuser` derives the pages from `max_write`. With 255, the cut is as ragged
  as before, and a buffer of 1020 KiB is no longer whole. It takes a change to that library, and makes every aligned write of 1 MiB two commits.
- *Answering the first piece short,* at the stripe's edge. The kernel then ends the whole call as a short write, which many programs take for a full disk.
- *Keeping the ragged bytes for the next piece.* Nothing says that one will come. If it does not, those bytes have been acknowledged and not committed.

For a call whose offset is not on a stripe, only the last of these would help.

**Test.** `posix::writes::a_large_write_from_an_unaligned_buffer_tears_no_stripe` is expected to fail.
