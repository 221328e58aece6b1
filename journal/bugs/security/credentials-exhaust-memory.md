# Several credentials together could use up a server's memory

**Found by** a model that went through [the admitted weaknesses](../../decisions/trust-and-holes.md). It was the known issue `credentials-exhaust-memory`.

**How it showed.** Thirteen credentials could each buffer 512 MiB on a server of 6 GiB.

**Cause.** The limits on buffers, locks, open files and forwarded requests were only for each credential.

**Fix.** One rule gives each of the four a total of twice the limit. An eighth of the limit more is for credentials that have under a 64th of theirs, so that hostile ones cannot shut the others out. Servers are refused for no total.
By the manual's estimate, two credentials' worth just fits the memory, since the unfinished work counts only once. We have not measured a server at all four totals at once.

**Cost.** Honest machines with a credential each now meet a total too: on a server of 3 GiB at 2 million locks, which is about 115 mounts with full caches. Those that shared a credential met its limit sooner.

**Tests.** `many_credentials_together_cannot_buffer_more_than_a_server_has_memory` failed as the known issue's test. `credentials_that_take_all_they_can_leave_room_for_modest_ones_and_for_servers` and
`many_credentials_together_get_only_so_many_locks_and_leave_some_to_a_modest_one` were not run without the fix. The total of forwarded requests has no test of its own.
