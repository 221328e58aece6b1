# Samba fails to open a name that is being replaced

**Found by** an independent check of 0.3.0. It was 81 of 1,074 opens, and 1 of 3,408 on tmpfs.

**Cause.** We infer that Samba looks at the name twice, and gives up if it finds two files.

**Still open.** Nothing has been tried.

**Test.** `samba_opens_a_name_that_is_being_replaced` is expected to fail.
