# A file that had lost one of its names could never be deleted

A file that had lost one of its names in a restore could never be deleted.

**Found by** a model's independent attempt to break the code.

**How it showed.** A file got a second name on another set, and that set then went back to a backup. `fsck --repair` failed with a link count that was too high. Removing the file left an orphan.

**Cause.** The repair never lowers a count, and made names only for files that had none.

**Fix.** It makes the missing names of any file in `/lost+found`, with the same precautions as for [orphans](salvaged-orphans.md). That also finishes an adoption that was cut short.

**Cost.** The file takes room until the operator removes that name too.

**Test.** `a_file_that_has_lost_one_of_its_names_can_be_deleted_after_a_repair`.

**Tried against the fix.** Another model found that a second repair asked for a name which the first had made, and so never finished. It now passes over those.
The test is `a_second_repair_passes_over_the_names_that_the_first_has_made`.
