# Appends beside another machine's truncation left wrong positions

**Found by** a model that tested appends beside truncations on real mounts.

**Cause.** An append took its position before the truncation, and landed after it. As it woke it took the kernel's size back up, and those that were queued behind it started from there.

**Fix.** Each mount takes the inode's lock [before the truncation commits](../../decisions/holds.md), so the queued appends land first. That page has the cost, the wrong turns, and the cases that are left.

**Tests.** `so_do_appenders_that_queue_for_the_inodes_lock`, `appends_are_right_beside_rival_truncations` and `a_file_that_is_opened_during_a_truncation_gets_its_positions`. Each was seen to fail without the fix.
