# The manual's nightly backup could miss a write for good

**Found by** an independent check of 0.3.0. A file's last overwrite fell just after the snapshot, in the second of the write before.

**Cause.** `rsync` compares whole seconds, so every later night linked the old bytes.

**Fix.** The recipe has `--modify-window=-1`, which compares nanoseconds.

**Test.** `the_nightly_backup_of_the_manual_has_a_write_from_the_second_of_the_one_before` runs the manual's own lines.

**Cost.** A backup disk that keeps coarser times gets a full copy each night.
