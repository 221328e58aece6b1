# An asynchronous write was taken for its thread's next one

On a mount that takes `FUSE_ASYNC_DIO`, another machine saw half a stripe of a list of 512 buffers. Its thread had gone on to a plain `write` of the first piece's length.

**Found by** a model that read the code.

**Cause.** `/proc` showed that later call, whose length said that the piece was the last. The mount did not read the kernel's queue, where the second piece lay.

**Fix.** On such a mount it always reads the queue first, unless the piece ends at a stripe's edge.

**Cost.** On kernels that need this mode, and with `fs.fuse.max_pages_limit` at 256, one more request to itself for each plain write of 256 bytes or more that ends inside a stripe.

**Tests.** `an_asynchronous_write_is_not_taken_for_a_plain_one_of_its_first_pieces_length`.
