# A mount that was stopped dropped its last writes

**Found by** an independent check of write-behind.

**How it showed.** After `SIGTERM`, with sound servers, 9 of 16 files lacked writes that had returned. The mount logged nothing, and exited with 0.

**Cause.** The stop saved every run once, and the mount went on answering writes early until its process ended.

**Fix.** The stop first ends all early answers, and then waits until each run has given its lease back. If that, or the saving of stores, is not done in 10 s, the mount exits with an error.

A second check found that a plain `umount` in an outage lost writes by that limit. Nobody waits for such a mount, so it now stays until they are saved, or it gets a signal.

**Cost.** By reasoning, one more round trip in a stop.

**Tests.** `a_mount_that_is_stopped_saves_every_write_that_has_returned`, `a_clean_stop_saves_every_write_and_leaves_no_lease`, `a_mount_that_is_unmounted_in_an_outage_keeps_its_writes_until_that_ends`.
