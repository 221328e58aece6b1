# A working directory kept its old parent if the new path was hard to walk

**Symptom.** Another machine moved a program's working directory to a path of over 4 KiB. Its `..` went on leading to the old parent.

**Cause.** Only a lookup of the new name moves a directory in the kernel's tree. The mount made that lookup with one `statx`
of the whole path, which the kernel limits to 4,096 bytes. And it took any failure for the end of the matter.
We asked what else makes that walk fail, and found three more causes. All but the last have tests, which failed.

| Cause | Fix |
|---|---|
| The path is too long | Open one name at a time |
| Another file system is mounted over a part of it | Walk a copy of the mount that has no others (`open_tree`) |
| The mount may not search a directory on it, or lacks the power for that copy | Refuse: the moved directory gives `ESTALE` until it can be followed |
| Finding the path took over 750 ms, as it listed each parent for the name | Read each directory's pointer, and limit each step instead of their sum |

**The refusal** stops a job that a local disk would let run. We chose it because the mount is asked the same question before
`..` as before any other name, and `rm ../claim` in the wrong directory is worse. A mount with root's powers never needs it.
`getcwd` [sends no request](../../decisions/unmarked-requests.md#a-moved-directory), so meanwhile it shows the old place.

**Tests.** `a_working_directory_gets_its_new_parent_however_long_the_path_to_that_is` and the next two in `posix::in_use`.

**Since then** a mount without those powers [is refused](unprivileged-mounts.md), which ends that old place too.
