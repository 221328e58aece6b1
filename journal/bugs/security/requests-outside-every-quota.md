# Requests that waited for a busy machine were outside every quota

Requests that waited for a busy home took memory without limit.

**Found by** the independent review of 4a7cdd4.

**How it showed.** While a home was busy, eight read-only connections that sent small requests made its server grow by 1.7 GiB in 10 s.

**Cause.** A request leaves its connection's quota when it is decoded. The queue for a busy machine was limited to 256 batches, and a batch could hold a turn of every connection.

**Fix.** An I/O thread weighs its batch, and ends it at 8 MiB. Beyond 32 MiB in the queue it waits for the machine, and so reads no more. The kernel then holds the senders back.

**Cost.** None that we know of.

**Test.** `a_server_that_is_busy_stops_reading_before_small_requests_fill_its_memory` holds the machine's mutex itself, so it needs no other bug to keep the server busy.
