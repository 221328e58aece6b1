# A burst of writes deleted every scheduled snapshot

**Found by** an independent check of 0.3.0, with no fault. Small writes outran the drives for 10 s, with 420 GB free.

**Cause.** `Space` gave no free bytes while the flash was full. That answers whether a write may begin, but was read as whether room is short.

**Fix.** A server's health has its room on flash and drives together, and only that counts for snapshots.

**Test.** `no_snapshot_goes_while_every_flash_is_full_and_the_drives_have_room`.

**Cost.** A flash that is full of its index, beside empty drives, gets no room from snapshots.
