# A server with a slow disk grew without bound

**Found by** the independent review of 4a7cdd4.

**How it showed.** With one disk at 10 MB/s and a mount overwriting large files, that server passed 2 GiB in half a minute.

**The cause.** The other five committed each entry, so no limit on prepared entries applied. The store bounded its WAL, but large writes skip that, and waited in memory.

**The fix.** The store has no room while 256 MiB of such fragments wait.

**The cost.** The slow server falls behind, and is repaired later.

**The test.** `a_store_takes_no_more_while_many_bulk_fragments_wait_for_a_slow_disk`.
