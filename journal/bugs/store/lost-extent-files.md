# `heal` passed a store whose extent files were gone

**Found by** the independent review of 4a7cdd4.

**How it showed.** With one server's `extents-*` deleted, `heal` said within seconds that every server held everything. After the same on two more, the files were lost.

**The cause.** Nothing checked that the segments existed, and catching up compares only versions. For the same reason an old or damaged store was called whole with fragments that nobody had read.

**The fix.** Each segment that spans refer to has a row with its live bytes and its length, which changes in the same commit as the spans. A store that opens checks each such file, and counts as damaged if one is
missing, short or all holes. Each loss counts once, or fragments that nobody can rebuild would stop the set at every start.

After any loss the store reads all its fragments at full speed, and rebuilds the bad ones. Until then it reports no finished pass, so `heal` waits. The superblock remembers this across restarts. We did not make the loss itself last so long: a bad
fragment is never served, so the store may vote, and on a large disk the set would otherwise have had a forgetful voter for a day.

**The cost.** A kind of row in format 8, which the migration fills by reading every span's row. Opening looks at each segment's file. Healing an old or damaged store takes at least as long as reading it.

**The tests.** `a_segment_that_is_missing_or_emptied_is_a_loss_and_counts_once`, `a_store_stays_unverified_across_restarts_until_it_has_read_every_fragment` and, on real processes, `heal_waits_until_a_lost_extent_store_has_been_rebuilt`.

**Tried against it.** A sound store must never fail this check. Six real servers on ext4 and XFS were upgraded from format 7 and then killed, cut from power under load and while starting, and copied with `cp -a`. None called itself damaged.
One route was found by reading: a migration that was cut short just before it raised the version kept its rows of segments, which the old program could then leave out of date. A migration now begins by removing them
(`a_migration_that_runs_again_expects_no_segment_that_the_old_program_has_emptied_since`).
