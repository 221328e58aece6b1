# After a restart, a snapshot had a newer write's fragments

**Found by** reading `Delta::apply`, while giving it the versions of sequences.

**How it showed.** A file has a kept version. A repair or the scrub stores some of its stripes afresh, a write of 128 KiB or more replaces them, and the server stops before the next checkpoint. The kept version then has the new fragments.

**The cause.** A delta notes the stripes that were only stored afresh, since the kept version needs no copy of those, and a write takes its stripes off that list. It took them from the entry's fragments. But the WAL has a large write's addresses in their place, so replay took none off.
The random test of kept versions has both power cuts and large writes, and logged no patch.

**The fix.** The write's bulk spans come off the list too.

**The test.** `a_kept_version_outlasts_a_repair_and_then_a_large_write_and_a_power_cut`.
