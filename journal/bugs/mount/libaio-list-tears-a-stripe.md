# A list of small buffers through libaio tore a stripe

The same, for many small buffers through `libaio`.

**Found by** an independent review of the journal, where [an earlier fix](large-write-tears-a-stripe.md) had admitted it.

**How it showed.** A program gave `io_submit` one write of 512 buffers of 512 bytes, as a virtual machine's disk may. Another machine read a stripe that was half from that write and half from the one before.

**Cause.** The kernel cuts a call after 256 buffers. The mount looked for the rest of a `libaio` write only if its first piece had 1020 KiB, to save a look at the caller's memory.

**Fix.** It now looks at every `io_submit` whose piece has 256 bytes or more, and reads on if a write in it has enough buffers to fill a request.

**Cost.** Each such write costs two reads of the caller's memory for every request in its `io_submit`. On a busy machine, `fio`'s 4 KiB writes fell from about 480 a second to 130 in batches of 1,024. In batches of 256 they made about 300, against 320 to 570.

**Tried against the fix.** An independent test by a model submitted an append together with a long list for another file, whose offset was the first file's size and whose bytes began alike. The mount took the list for the append, and appended the rest of it.
That had been possible for a mebibyte before. A write that may be an append is now matched only if it is alone in its `io_submit`.

**What is left** is now [hidden by a lease](../../decisions/hiding-tears.md). If one `io_submit` has several writes, the mount knows the right one only by its offset. So it cannot tell two at one offset, or appends, apart.

**Tests.** `a_long_list_of_small_buffers_through_libaio_tears_no_stripe` and `an_append_takes_no_bytes_from_another_write_in_its_io_submit`.
