# Backups that needed a mend did not open

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Four folders of each set did not open if the sets had been copied in turn, or by 0.1.0. Nor did twelve folders of 0.1.0 with 44,147 files: the command gave up after a minute.
If a later set needed the mend, the command succeeded, and that set's files gave `EIO`.

**Cause.** The copies went through admission like a restored volume, and the command waited only for the top directory.

**Fix.** A backup's servers [skip admission](../../decisions/opening-backups.md), and the command waits until each can be read. It then checks the names, and mends them if it can.

**Cost.** A file that moved between two sets' copies may lack its name until the command returns. With four folders it stays so, and is listed.

**Tests.** `four_folders_of_each_set_open_although_the_sets_were_copied_in_turn` and `a_file_that_moved_between_the_copies_of_two_sets_gets_its_name_or_is_named_as_missing`.
