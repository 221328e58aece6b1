# One slow, hung or full disk made creates and renames take 3 s

**Found by** the independent review of 4a7cdd4.

**How it showed.** With one disk full, about four creates in ten took 3 s, though none waited with that server down. A slow or hung disk did the same.

**Cause.** A lock term began at its fifth grant, and its first entry could commit only on those five servers. A server with a bad disk grants a quiet inode's lock as quickly as any, so the entry waited for `STALL_MAX`.

**Fix.** A writer with five grants waits up to `GRANTS_GRACE` for the sixth. It does not wait for a server that is down, full, or over twice as slow as each of the others. That server is the one to do without, and a lock
that goes round forty writers would otherwise wait for it forty times.

At first a writer also waited while the lock was contended. A rival often has the sixth grant then, and readers with false tickets got about three times as many calls in between the writes (seeds 378 and 683). Now such a writer waits only if one of its five is known to limp.

**Cost.** A write lock takes as long as the slowest of six healthy servers, instead of the second slowest. That is at most 50 ms more on a set that is not overloaded.

**Tests.** `one_full_disk_holds_no_create_up`, `one_server_whose_disk_hangs_stalls_nothing` and `one_slow_or_hung_disk_holds_no_create_up`, in the simulator.
