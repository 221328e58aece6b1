# A test asked too late why a set waited

**How it showed.** After a change of timing, case 0 of `two_disks_that_are_lost_under_load_are_rebuilt_with_no_salvage` ended with an inode beyond repair. It could have been a loss of data.

**The cause.** The test lets a set wait if a commit is on only three of the four stores that are left, and asked the running servers after 60 s. But after 30 s the fourth takes that version without its fragments, and then all four look level.
Their folders from before the start showed the commit on three. With one of the lost folders put back, the set healed and had every acknowledged byte.

**The fix.** The test opens those four folders. For a set that waits it now also puts a lost folder back, and demands health and every byte. Somebody else checked that it is no less strict.
