# A server remembered a commit that another set had lost

Status: fixed.

A change of timing made one of 128 simulated mends take 37 s, where the others took under 5. We first suspected the new receipts, and then the test's 40 s. The trace showed 13,000 log entries for the top directory, of which about a hundred were accepted.

A server of the sound set had led that directory before the restore, to collect garbage, and still knew its last commit. It sent that version with each entry. The restored servers took it for a gap in their logs, and accepted no earlier entry from anybody.
A mount would have been stopped by its receipts, but a server's own client goes on using a set that has gone back.

That client now forgets a commit when a lock shows an earlier version. `a_mend_keeps_every_file_and_every_name_that_a_restore_has_not_taken` failed in case 104 without this. Mounts still tell servers what they know.
