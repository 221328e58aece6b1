# A file that had just been created was deleted under its descriptor

**Found by** a model's independent attempt to break the code.

**How it showed.** A mount was paused for 5.8 s during `open` with `O_CREAT`, and another machine removed the new name meanwhile. The `open` succeeded, and writes then gave `ESTALE`. Open files are promised to outlast a pause of 6 s.

**Cause.** A create took its open reference only after its transaction. On waking, the mount first sent a ping without that reference, and garbage collection had been waiting for just that ping.
[The fix for a late `open`](open-of-a-doomed-file.md) had not covered creates.

**Fix.** A create takes the reference as soon as it has chosen the inode's id, before any name leads there. A create that finds the name taken opens that file by the rule for any `open`, and starts again if the file has lost its name.

**Cost.** A `stat` if such a lookup took over 0.75 s.

**Test.** `a_file_that_is_being_created_outlives_its_name_and_a_pause_of_five_seconds`, in the simulator.
