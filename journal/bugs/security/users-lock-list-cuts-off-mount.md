# Root's mount believed a user's list of locks

A file that any user left in `/dev/shm` cut root's new mount off, or had it kill another user's program.

**Found by** a model that tested access and permissions on real mounts.

**How it showed.** The mount point had mode 0775. The list named a program that ran from another, live mount. `ls` gave `EIO`, and with `--kill-on-lost-lock` the program was killed.

**Cause.** Anybody's list counted if the directory was writable by its group, on the ground that its maker could have mounted there. And a mapping counted without a check that its mount was dead.

**Fix.** A list counts only if root or the mount's own user owns it, nobody else may write it, and it has one link. A mapping's mount is asked whether it lives, as a descriptor's was.

**The same mistake elsewhere.**

| What the mount reads | Verdict |
|---|---|
| `/proc/PID/maps` | It searched the whole text, so a file's name could pass for a device and a number. It now reads the columns |
| The lock on the covered directory, as a sign that a mount lives | Any reader could take that. The sign is now a write lock on the list |
| The list's name | `/proc/locks` gave it away, so a user could take it first. It now has a random end, and root's second copy is in `/run` |
| Lists of an earlier boot | Root removed anybody's file with such a name. It now removes only those that count |
| `status`, `stat`, `comm` and `fdinfo` | Sound. The kernel escapes a name in the first, the second is read from its last bracket, and the third is only logged, in quotes |

**Cost.** Root's mount no longer heeds the locks of an ordinary user's dead mount.

**Test.** `roots_mount_believes_no_list_of_locks_that_a_user_could_have_made_or_that_names_a_live_mount`.
