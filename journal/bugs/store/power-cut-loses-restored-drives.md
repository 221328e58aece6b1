# A power cut lost drives that had just been restored

**Found by** an independent check on real processes.

**How it showed.** A set was restored with `cp -a`, was called healthy, and took synced appends. After a power cut within seconds, all 12 files gave `EIO`.

**The cause.** A data folder is synced before it is trusted. A drive was not.

**The fix.** A drive is synced when the store opens, and whenever it appears later, before it is listed.

**The test.** `a_drive_that_has_just_been_copied_is_synced_before_it_counts`.

**The cost.** One `syncfs` for each drive at a start, or an `fsync` of each file if it has few. A drive that takes over 10 s for that is away until it has finished.
