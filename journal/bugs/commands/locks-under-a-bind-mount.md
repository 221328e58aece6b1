# `locks` showed another file under a bind mount of a subdirectory

**Found by** a model's independent attempt to break the code.

**How it showed.** With `/shot` of the volume bound to `/bound`, `sixfold locks /bound/file` reported on `/file`.

**Cause.** It took the first Sixfold mount above the path, and assumed that this showed the top of the volume.

**Fix.** It takes the innermost mount, and starts from the directory that `/proc/self/mountinfo` says the mount shows.

**Cost.** None.

**Tests.** `locks_finds_a_file_under_a_bind_mount_of_a_subdirectory` in the cluster tests, and the test in paths.rs.
