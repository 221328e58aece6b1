# The kernel acted on a moved directory's old place

After another machine's move, `..` was the old parent, and a look at the old path detached the mounts beneath.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** One machine moved `queue/job` to `running/job`. On another, a program in that directory opened `../state`, and got the one in `queue`. And if anybody there
tried the old path, `getcwd` gave `ENOENT`, and a tmpfs beneath the directory was detached.

**Cause.** The kernel moves its node only when the new name is looked up, and nothing made that happen first.

**Fix.** `quirks/attributes/moves.rs` works out the new path from the directory's parents, and has the refresher walk it. It does so at two moments:

- The kernel checks a directory's permissions before it resolves `..`. The mount then compares the parent with the kernel's.
  A lease on permissions does not cover the parent, so for a busy directory the mount checks the name instead.
  This goes for a `rename` too, which takes its locks only after it has walked both paths.
- A lookup finds that a name no longer leads to the directory that the kernel has there, and that directory is alive. If `mountinfo` shows a mount beneath it, the move comes before the answer.
  If `/proc` shows a program in it, the move comes after the answer, in the same call, and gives the directory a path again.

A call that changes the old name holds the lock that the move needs, and any true answer would detach the mount. It gets `EINTR`, and its thread's next request makes the move.

`getcwd` sends no request (`fs/d_path.c`), so for it the move is pushed. A mount [watches](../../../docs/design/notices.md) the directories that are open, and those through which `/proc` has shown a `chdir` pass (`entered.rs`).
A mount that has moved a directory then sets its attributes, which tells the watchers, and the `rename` waits while they follow.

We had believed that Linux 7.3 keeps a name after `ESTALE`. A bare FUSE server showed otherwise. With a mount beneath a name, it answered a lookup of that name with each error:

| Error | The mount, on Linux 7.3 | In the source of 6.12 |
|---|---|---|
| `ENOENT`, `ESTALE` | detached, but in a plain walk only after a second lookup of the same name | detached |
| `EIO`, `EAGAIN` | kept | detached |
| `EINTR`, `ENOMEM` | kept | kept |

So no error both keeps the name and makes the kernel repeat the call. For older kernels, which were not run, the mount gives `EINTR` after any such move, and `ENOMEM` for an outage.

**Cost.** The first such call after a move waits for a `stat` of each ancestor and for the walk. If the directory was renamed too, its new parent is listed. Each of those steps is given 750 ms, once for each move.
A mount's rename of a directory takes one more commit, and up to 0.4 s if another machine watches it. Each permission check of a directory reads `/proc/TID/syscall`, which took a `stat` five directories deep from 178 µs to 251 on a busy machine.
A check of a busy directory in a busy parent takes a round trip.
A call that holds the lock waits that long before its `EINTR`. The first look at the old path reads an entry of `/proc` for each process.

**What is left.**
- `getcwd` can be neither held back nor refused, so it lags on a mount that is paused, or does not watch the directory. Nor can the wait be made certain: the kernel moves a node only if it gets two locks
  at the first try (`__d_unalias`), and a program may hold one of them while it waits for the very machine that is moving.
- A mount on a file is detached when another machine moves that file. The kernel moves only directories (`d_splice_alias`), so the old name must either go or give a false answer.

**Tried against the fix.** A working directory was moved to and fro 60 times. `open` and `stat` through `..` were always right. But `mkdir` and `unlink` acted on the old parent, because every call that
changes names was left out. Those lock only the directory that they change, so they now wait for the move too.

A busy directory's parent was not checked if the thread had just looked the directory up. But a call can end with that lookup, as `O_PATH` and `readlink` do, and the next call's `..` was then the old parent. That shortcut is gone.
Two machines that moved each other's open directories each waited 0.4 s, with every other move on both machines queued behind. A mount that is itself waiting for watchers now lets the other go after 50 ms, and follows afterwards
(`machines_that_move_each_others_open_directories_do_not_wait_for_each_other`).
The push missed none of 200 `chdir`s, half of them on the mount's own processor. pjdfstest passes, and so did `cp -a`, `cp -al`, `mv`, rsync, tar, git, make and SQLite: as root, as a user, in a user namespace, and hidden from the mount.

**Tests.** `posix::in_use::the_parent_of_a_working_directory_is_its_new_one_at_once`, `a_name_is_removed_from_the_new_parent_of_an_open_directory` and `a_look_at_the_old_path_of_a_moved_directory_detaches_no_mount_beneath_it`.
Also `a_rename_through_dot_dot_goes_by_the_new_parent_also_straight_after_a_walk`, `a_look_at_the_old_path_of_a_moved_directory_leaves_its_programs_a_path`,
`a_change_of_names_at_the_old_path_of_a_moved_directory_detaches_no_mount_beneath_it` and `a_lookup_that_fails_in_an_outage_detaches_no_mount`, which Linux 7.3 passed before.
`dot_dot_of_a_busy_directory_is_its_new_parent_in_the_first_call_after_a_lookup` shows the shortcut's harm, and
`working_and_open_directories_show_their_new_places_before_they_are_used` shows the push. `a_working_directory_on_a_paused_mount_shows_its_new_place` is expected to fail.
