# A backup from different moments opened, and failed its readers without a word

**Found by** a model that read the manual for admitted losses. Another saw a directory give `EIO` in four folders from a clean stop under load,
and a third saw six snapshots fail to open because one was 35 ms late.

**How it showed.** `backup open` succeeded. Files and whole directories then gave `EIO`, among them some that the folders had in full.

**Cause.** The servers waited for peers that a backup does not have.

**Fix.** The command [aligns the folders first](../../decisions/opening-backups.md), and names each file that has lost a stripe. That page has the cost.

**Wrong turns.** The first fix still started a server on a damaged folder, which it had not aligned, and left standing a dispute that the copies had brought along. Either could shut the top directory.
Such a folder now gets no server, and a backup's servers dispute nothing that they keep aside.

**What is left.** A stripe of which no four folders have the same version cannot be read by any means.

**Tests.** `folders_from_two_moments_give_what_four_of_them_have_and_name_the_rest`, `a_late_folder_that_is_damaged_keeps_nobody_from_the_rest`,
`a_backup_from_during_a_dispute_shows_what_the_other_folders_have` and `four_folders_from_under_load_give_every_file_that_they_do_not_name`.
