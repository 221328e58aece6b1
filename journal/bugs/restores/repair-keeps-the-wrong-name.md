# `fsck --repair` kept the wrong one of a directory's two names

`fsck --repair` hid a directory in `/lost+found`, or took it out of a private one.

**Found by** a model's independent attempt to break the code, with real salvages and restores.

**How it showed.** In two ways, and `fsck` said "Clean" after both.

- A repair put a directory in `/lost+found`. The right folders turned up, and brought its real name back. The next repair removed the real name.
- A directory was moved into a new private one. A restore took the private directory's name, and brought the old public name back. The repair kept the public one, so that any user could read the files.

**Cause.** The repair preferred the name that the directory's `parent` confirms, and an adoption makes `/lost+found` the parent. It also chose among names before it had adopted what was lost, so a name in a lost directory always lost.

**Fix.** Names have ranks. One that a repair has made gives way to any other. One that competes with a name in the real parent comes last. Neither is chosen while any directory is still lost.

**Tried against the fix.** Its first form preferred a name in any lost directory. Another model moved a tree, removed its old parent and restored that set: the repair hid the live tree in `/lost+found`.
Such a name now wins only if some directory above it denies search to its group or to others, by its mode, and is not above the other name too.
A third model then hid the live tree again, in a studio where every directory has mode 0770. So that directory must also be more private than each one above the other name: it does not count if one of those lets in only its owner, or only its group.
That model also moved a tree below a private directory that the restore then took altogether. It had no mode left, and so passed for public.
A missing directory now counts as private if the [tallies](../../decisions/admission.md#the-problem) show that its set has gone back. On any other set it was deleted, and hides nothing.

**Cost.** If a lost directory cannot be adopted, such a directory keeps both names, and `fsck` says so. If the restore has taken the private name altogether, the public one stays. The runbook warns of that.

**Tests.** `a_name_that_turns_up_replaces_the_one_in_lost_and_found` and `a_repair_takes_nothing_out_of_a_private_directory_that_is_lost`.
`a_repair_leaves_each_directory_one_name_and_every_file_within_reach` has the lost directory that is not private, and `a_repair_hides_nothing_in_a_lost_directory_that_is_no_more_private` those that are equally so.
`a_directory_that_a_restore_has_taken_may_have_been_private_and_one_that_was_deleted_hides_nothing` has both kinds of missing directory.
