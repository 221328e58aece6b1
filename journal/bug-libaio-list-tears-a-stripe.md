# A list of small buffers through libaio tore a stripe

**Found by** an independent review of the journal, where [an earlier fix](bug-large-write-tears-a-stripe.md) had admitted it.

**How it showed.** A program gave `io_submit` one write of 512 buffers of 512 bytes, as a virtual machine's disk may. Another machine read a stripe that was half from that write and half from the one before.

**Cause.** The kernel cuts a call after 256 buffers. The mount looked for the rest of a `libaio` write only if its first piece had 1020 KiB, to save a look at the caller's memory.

**Fix.** It now looks at every `io_submit` whose piece has 256 bytes or more, and reads on if a write in it has enough buffers to fill a request.

**Cost.** Each such write costs two reads of the caller's memory for every request in its `io_submit`. We have not timed that.

**What is left** is part of `torn-stripe`. If one `io_submit` has several writes, the mount knows the right one only by its offset. So it cannot tell two at one offset, or appends, apart.

**Test.** `a_long_list_of_small_buffers_through_libaio_tears_no_stripe`.
