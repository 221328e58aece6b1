# A page that was read in an outage stayed stale for good

**Found by** a model that checked the record of calls under faults.

**How it showed.** Two servers restarted while one machine had stores in a mapping, and another faulted that page in. The second missed those stores, and every later one.

**Cause.** A read passed the exclusive lease from the moment that the set could not write. Its page then rested on notices, and a holder that keeps its lease sends none.

**Fix.** A read passes only once writes are being refused, after 5 s. And a mount that begins a shared lease asks whether the file has an exclusive one. If so, it recalls that as soon as
the set can write. The holder's write-back, or its next lease, then drops the page.

**Why not have every holder give its lease up in an outage?** Its faults would wait until the end, even if nobody else uses the file. Nor need it miss the same servers as the reader's leader.

**Cost.** One `stat` in the background for each shared lease. In a longer outage a reader still gets only what is committed, as the design says.

**Test.** `a_page_that_was_read_in_an_outage_shows_another_machines_later_stores`.
