# A seek for data stalled a file after a truncation

**Found by** a model that recorded a mixed load on real mounts. With no fault, calls took over 1 s, and servers gave mounts up.

**Cause.** A notice must know that the last truncation's caller has woken. The barrier that shows this was behind an `lseek` with `SEEK_DATA`, which had the inode's lock and waited for that notice.

**Fix.** Such a seek always has the lock, so its arrival now shows as much as the barrier would. That costs nothing.

**Test.** `seeks_for_data_stall_no_call_beside_truncations`, which was seen to fail without the fix.
