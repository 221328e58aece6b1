# A mount that gave up uncovered the folder on which another waited

**Found by** a model that ran `mount -a` beside a waiting mount, at e036ebb7.

**How it showed.** Once the first had given up, a write went to the local disk. If the servers returned while both waited, 31 tries left two mounts once, and none once.

**Cause.** The cover had one owner. The second mount took it for a dead mount, and relied on it. Nothing ordered two replacements, and a loser's
session unmounted its path as it was dropped.

**Fix.** Every waiter holds the cover open, and leaves with a plain `umount`. So the kernel's own count decides who is last. A lock in `/run` orders the
changes, and a waiter that finds a volume in the cover's place fails. `mount` then succeeds if that volume has the options that it asked for.
The cover is now simply a dead mount, so its thread and its answers are gone.

A lock for the whole wait was the other option. A second command would then have waited beyond its own limit, or left a gap as the cover changed hands.
A lock on the parent directory would have let any user hold root's mount up.

**Cost.** `umount` of a cover says that it is busy while a mount waits. Mounts without root take no turns.

**Tests.** `a_folder_stays_shut_until_the_last_waiting_mount_gives_up` and `of_several_mounts_that_wait_on_one_folder_exactly_one_gets_it`.
