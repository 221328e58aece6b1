# `mount -a` laid a second mount over a live one while a set was down

**Found by** a model's independent attempt to break the code.

**How it showed.** With three servers of one set killed, `mount -a` succeeded and left two mounts on the directory. File systems that were mounted beneath the first vanished from view, and a `remount,ro` was undone.

**Cause.** `mount.sixfold` took any failure of `statfs` to mean that the mount's process was gone. Since [`statfs` fails in an outage](../../../docs/guarantees.md), a live mount passed for dead.

**Fix.** Only `ENOTCONN` and `ECONNABORTED` count as death, as in `sixfold mount` itself.

**Cost.** None.

**Test.** `a_second_mount_does_not_cover_the_first_while_a_set_is_down` and `a_second_mount_replaces_a_dead_one`, in the cluster tests.
