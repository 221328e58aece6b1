# `fsck --repair` could take a live file for an orphan

`fsck --repair` could take a file that was being moved for an orphan.

**Found by** reading the code. It has not been seen with real processes.

**How it would show.** A file is moved while the repair runs. It gets a second name in `/lost+found`, which it does not count. Unless a later round of the repair raises the count, removing either name deletes the file.

**Cause.** A repair acts only on a census that the next inventory has confirmed. But a directory that is unsettled, or could not be listed, is read again after that inventory, and the new reading replaced the confirmed one.
A name that had just left it was in no listing, since the directory that it went to was not read again.

**Fix.** A second reading that differs from the first counts as a change, so the repair waits for another census.

**Cost.** None on a volume that keeps still.

**Test.** `a_name_that_leaves_after_the_inventory_counts_as_a_change`, a unit test of the census.
