# The mount of a subfolder did not wait for its set

**Found by** a model that checked mounts at boot on real processes, at e036ebb7.

**How it showed.** Set 0 came back 40 s before the set with the subfolder. The mount gave up after 7 s, despite `hard`, and took its cover off.

**Cause.** Only the volume's root was tried again. The subfolder was looked up once, later.

**Fix.** The lookup is part of what is tried again. Mounting itself now asks the servers nothing.

**Cost.** None.

**Test.** `the_mount_of_a_subfolder_waits_for_the_set_that_has_it`.
