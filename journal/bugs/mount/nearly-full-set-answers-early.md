# A set that filled up lost writes that had returned

**Found by** an independent check of write-behind.

**How it showed.** A lone writer began with 2 MiB free, and wrote until `ENOSPC`. Each of three files lacked up to 46 KB that had returned.

**Cause.** Early answers stopped at the same mark at which pieces were refused, and a refused piece was dropped.

**Fix.** Early answers stop a 64th of the disk sooner, within 64 MiB and 1 GiB. Pieces may use the reserve's first quarter, as a mapping's stores do. If another program takes that too, the mount keeps them until there is room.

**Cost.** By reasoning, the last of a disk is filled at the speed of strict writes. While pieces wait for room, every call that shows their file fails or waits.

**Test.** `a_set_that_fills_up_loses_and_hides_no_write`.
