# The kernel acted on a moved directory's old place

**How it showed.** One machine moved `queue/job` to `running/job`. On another, a program in that directory opened `../state`, and got the one in `queue`. And if anybody there
tried the old path, `getcwd` gave `ENOENT`, and a tmpfs beneath the directory was detached.

**Cause.** The kernel moves its node only when the new name is looked up, and nothing made that happen first.

**Fix.** `quirks/attributes/moves.rs` works out the new path from the directory's parents, and has the refresher walk it. It does so at two moments:

- The kernel checks a directory's permissions before it resolves `..`. If the thread has not just come by the directory's name, the mount compares the parent with the kernel's.
  A lease on permissions does not cover the parent, so for a busy directory the mount checks the name instead.
- A lookup finds that a name no longer leads to the directory that the kernel has there, that directory is alive, and something is mounted on the volume. After the move the
  lookup gets `ESTALE`. Any other answer would have the kernel drop the node that it has just moved. It walks the path again, and gets the true answer.

**Cost.** The first such call after a move waits for a `stat` of each ancestor and for the walk. If the directory was renamed too, its new parent is listed. Each of those steps is given 750 ms, once for each move.

**What is left.**
- `getcwd` sends no request, so it lags until one of these happens. With nothing mounted on the volume, a look at the old path still makes it fail.
- A `rename` may hold the very locks that the move needs, so nothing is tried for it. The same goes for any call that changes names and looks the old name up.
- Linux 6.12 drops a name after any error from its lookup, by its source. Only 7.3 was run.

**Tried against the fix.** A working directory was moved to and fro 60 times. `open` and `stat` through `..` were always right. But `mkdir` and `unlink` acted on the old parent, because every call that
changes names was left out. Those lock only the directory that they change, so they now wait for the move too.

**Tests.** `posix::in_use::the_parent_of_a_working_directory_is_its_new_one_at_once`, `a_name_is_removed_from_the_new_parent_of_an_open_directory` and `a_look_at_the_old_path_of_a_moved_directory_detaches_no_mount_beneath_it`.
`an_open_directory_shows_its_new_place_to_a_rename_and_in_proc` is expected to fail.
