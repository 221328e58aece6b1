# A backup from different moments opened, and failed its readers without a word

**Found by** a model that read the manual for admitted losses. Another saw a directory give `EIO` in four folders from a clean stop under load.

**How it showed.** `backup open` succeeded. Files and whole directories then gave `EIO`, among them some that the folders had in full.

**Cause.** The servers waited for peers that a backup does not have.

**Fix.** The command [aligns the folders first](../../decisions/opening-backups.md), and names each file that has lost a stripe. That page has the cost.

**What is left.** A stripe of which no four folders have the same version cannot be read by any means.

**Tests.** `folders_from_two_moments_give_what_four_of_them_have_and_name_the_rest` and `four_folders_from_under_load_give_every_file_that_they_do_not_name`.
