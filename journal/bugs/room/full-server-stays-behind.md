# The fullest server never catches up after a truncation

A server that was too full for a truncation never caught up.

**Found by** the independent review of 4a7cdd4.

**How it showed.** One file filled a volume, and was truncated. Five disks were empty again. The smallest stayed full and behind, and with another server down every write gave `EIO`.

**The cause.** Clients stop only when two servers are full, so the fullest runs down to its floor, where it takes no entry. Repair wanted room for every patch, also for one that only makes holes.

**The fix.** A repair on a disk without room first makes all the holes, which needs none. The rest follows when their space has come back.

**The cost.** Such a repair lists the file's extents twice.

**The test.** `a_server_that_was_too_full_for_a_truncation_catches_up`.
