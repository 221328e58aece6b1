# `status` forgot the files beyond repair at a restart

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** A salvage left files with stripes that cannot be rebuilt, and `status` called the set damaged. After a restart of the servers it said that all was safe, until a read or the scrub met those stripes again. That can take the scrub weeks.
Rot that had been found, and not yet repaired, was forgotten in the same way.

**The cause.** The list of damaged stripes was kept only in memory.

**The fix.** The superblock's notes list up to 32 runs of damaged stripes, and a store reports them again when it opens. With more, the notes call the store unverified, so that it reads all its fragments after a restart and is not in sync until then.
The list needs no rules for writes and deletions, because a repair checks each report against what the store has by then.

**The cost.** A field in format 9. A restart with more than 32 runs of known damage keeps `heal` waiting for one read of the whole disk. Damage that was found in the last quarter of a second before a crash is still forgotten.

**The test** is `files_beyond_repair_are_still_known_after_a_restart_and_until_they_are_deleted`.
