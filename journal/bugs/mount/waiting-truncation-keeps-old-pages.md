# A truncation that waited for its servers kept old pages mapped

**Found by** a model that cut real mounts off and recorded their loads.

**How it showed.** A machine with an unsaved store was cut off, and called `ftruncate`. Seconds after another machine's overwrite had returned, loads there gave the old bytes, and stores succeeded.

**Cause.** The kernel writes nothing back until a truncation is answered. So the sweep that must end before the lease lapses stopped at the first page with stores.

**Fix.** A truncation that holds up such a sweep ends as if its caller had been killed: whole or absent. Dropping the clean pages around the others would have left those stale.

**Cost.** On a hard mount, that `ftruncate` gets `EINTR` about 5 s into the outage, or `EIO` if it may have landed. That is the known issue `outage-fails-a-truncation-with-stores`.

**Test.** `a_truncation_that_waits_for_its_servers_keeps_no_page_beyond_the_lease`, which was seen to fail without the fix.
