# A paused or killed mount served old bytes and old ends

**Found by** a model's review of the kernel's limits, with a script on real mounts. The manual had called the paused case a limit.

**How it showed.** Another machine's write had returned, and a load still gave the old byte, or `sendfile` the old end.

**Cause.** Nobody acted for a paused mount. For a killed one, the keeper dropped each file's pages in one call. That stopped for good at a page
whose page-in had no answer, and the raise that was to follow never came.

**Fix.** The keeper shuts [the fence](../../decisions/fence.md) and drops the shared pages at a time that a running mount keeps putting off.
It splits a drop that hangs, and fails a dead mount's write-backs, so that pages with stores hold up no drop either.

**Cost.** A mount that is starved for 20 ms at the wrong moment loses its shared pages.

**Tests.** `no_read_on_a_paused_mount_ends_at_an_old_size`, `a_paused_or_killed_mount_keeps_no_page_behind_one_that_it_has_yet_to_serve` and
`a_killed_mount_keeps_no_page_behind_those_with_stores`.
