# Removing a name that a restore had brought back deleted a live file

The tallies below are superseded by [parent pointers](../../decisions/parent-pointers.md).

Removing a name that a restore had brought back deleted a file that had another.

**Found by** a model's independent attempt to break the code, with real processes.

**How it showed.** A file of set 0 was moved out of a directory of set 1, and written. Set 1 then went back to a backup from before the move. The file had both names, and a link count of 1.
Removing the old name deleted the file, with its newest bytes. `fsck` reported the wrong count, but no command could mend it.

**Cause.** A name is stored with its directory, and the count with the file. A restore of one set takes back only one of the two.

**Fix.** `sixfold fsck --repair` raises each file's count to the number of its names, and the runbook makes that a step of such a restore. A plain `fsck` names the danger and the command.
The count is never lowered, and is raised only if it has not changed since the census. A second model still had it raise the count of a file that was being moved, so it now refuses unless two censuses in a row were alike.

That model also found that a moved directory gets its old name back. The repair now walks down from the root, and keeps the first name by which it reaches each directory. It prefers the name that the directory's own `parent` confirms.
It cannot go by `parent` alone, since that directory may itself be out of reach. One transaction checks the name that stays, removes the other, and sets `parent`.

That repair cost a new operation in wire version 18, for administrators only. But nothing made the operator run it before anybody removed such a name.

## Guards in the inode do not work

**A directory's `parent`.** We had the mount's lookup give `EIO` for a directory's name if its `parent` has another name for it. Then we moved forty directories, restored one of two sets, and ran `rm -r` on each old name that had come back.
All nine were deleted with their contents. A first subdirectory is usually placed on its parent's set, so its `parent` had gone back too, and confirmed the old name. The check refused only the new one. We left it out.

**A checksum of the names in each inode** would fail in the same way, so we did not build it. A file is made on its directory's set. After a restore of that set, the file and its old name are exactly as they were before the move.
No check that reads only those two can tell the removal of that name from an ordinary one. The evidence is on the set that did not go back.

## The sets vouch for each other

Each set now keeps a [tally](../../decisions/admission.md#the-problem) for each other set, which mounts advance after a change of names across the two. A set that has heard a higher number than its peer has shows that the peer has gone back.
Mounts then refuse `unlink`, `rmdir` and `rename` with `EPERM`, and their logs name the command to run. `fsck --repair` lifts that.

The guard is built to err on one side. Only the loss of a committed write can set it off, or a hostile writer. A tally that cannot be read or written fails no call.
A repair lifts the guard even if it leaves problems, because some can only be solved by a removal.

**Tried against the fix.** Three mounts moved and linked files across three sets for 150 s, while servers were killed and paused and mounts paused. No removal was refused.
A mount that started before the restored set did still lost a file, because its one wait for the tallies had been used up during the outage. An outage no longer counts against it, and a removal also waits 0.5 s for its own set's fifth server.

**Cost.** A new operation, in wire version 19. The tallies are extended attributes of the counters, so the disk format stays. A mount that changes names across two sets makes up to three small commits a second for that pair, which no call waits for.
A mount that starts sends three requests for each pair of sets, and a removal or rename waits up to 0.5 s for them. On a mount that has started during an outage, a removal in that set fails 0.5 s later than it did. After a partial restore nobody can remove or rename anything until the repair has run, and that needs every server.

**Tried against the tallies.** An independent test by a model found two faults. A mount looked again only when it removed a name, so it could keep a disagreement long after the repair, and give a false `EPERM` in the next outage.
It now looks every second until the sets agree. And a mount that had slept from before the backup until after the restore never looked again, and deleted the file. It now does after any silence that could have cost it a file lock.
The tests are `a_mount_learns_of_the_repair_before_it_next_removes_a_name` and `a_mount_that_has_slept_through_a_backup_and_its_restore_compares_the_sets_again`.

## What stays

`partial-restore` is still open where the tallies show nothing, or are not read:

- A salvage can take back some inodes of a set and not others. A mount that runs on through it does not look at the tallies again until it changes names across the sets.
- One of the two sets cannot write, or takes over 0.5 s to answer. To refuse then would make every set's removals depend on all the others.
- No tally was advanced for any move since the backup. That takes a mount or a set that stops within a second of each such move, or a backup from before wire version 19 with all the moves from then too.
- A repair that reports problems lets the tallies go on all the same, since the operator may have to rename `/lost+found` or free some room. A directory can then still have two names. The next repair no longer knows which set went back, and may keep the public one.
- An old name lets its old users read and write the file, before and after the repair.

**Tests.** In the cluster tests of `fsck`: `a_file_outlasts_a_name_that_it_did_not_count_once_its_count_is_raised`, `a_repair_leaves_each_directory_one_name_and_every_file_within_reach` and `nothing_is_mended_while_the_volume_changes`.
With real restores: `names_that_a_restore_brings_back_cannot_be_removed_until_they_are_mended`, `a_link_that_a_restore_leaves_uncounted_keeps_its_file` and `sets_that_go_back_together_need_no_repair`.
`a_file_outlasts_a_name_that_it_did_not_count` is expected to fail: it plants a name of which no tally knows.
