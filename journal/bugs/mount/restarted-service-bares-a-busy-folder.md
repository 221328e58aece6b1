# A job saved to the local disk while its mount restarted

**Found by** a model that checked the packages' units on real processes, at e036ebb7.

**How it showed.** A job of root's saved 100 frames by path while the mount got `SIGTERM`, and a new one started 3 s later. 30 frames went to the
folder beneath, where the new mount hid them. After `SIGKILL` those saves failed, as they should.

**Cause.** At a signal the mount detached itself lazily, which succeeds however busy it is.

**Fix.** A stop leaves the same dead mount as a kill, and the next mount slides beneath that. The process unmounts only if it was started by hand,
and a plain `umount` succeeds. That is tried for 0.1 s, since the mount's own threads use the mount point now and then.

| Option | Verdict |
|---|---|
| Stay only when busy | Not enough. A job that saves by path has nothing open between two frames |
| Always stay | Ctrl-C and scripts that stop their own mounts would leave dead ones |
| Stay when busy, and always under the service or `mount` | Chosen. Both pass `--stay-in-place`. A service cannot tell a stop from a restart |
| Make the folder beneath immutable | It also covers the boot before the mount starts. But it outlives the mount, and `rmdir` then fails for no visible reason. The guide offers it |

**The same mistake elsewhere.** A shutdown stopped the service while users' programs still saved. Ordering the service before them would make the boot
wait for the servers. So once it is ready it starts `sixfold-mounted@.target`, which has that order and is in no transaction of the boot.
`systemd-analyze verify` accepts the units. They have not run under a real systemd.

**What another model found in the fix.** A service that was restarted while it still waited for its servers took its cover off, and 27 frames went to the local disk.
It now leaves the cover, as it does when it fails (`the_service_keeps_its_folder_shut_if_it_is_stopped_while_it_waits`). A third model found that a service which fails at once laid none, so the service now covers first (`the_service_keeps_its_folder_shut_if_it_fails_at_once`). Any other mount still
covers a bare folder only after half a second. Covering at once would leave a second mount under every volume before Linux 6.5, and that folder was bare a moment earlier anyway.

One older test demanded the lazy unmount. It now demands that the process ends, and that a busy mount stays and an idle one goes.

**Cost.** `systemctl stop` leaves a folder that gives `ENOTCONN`, until `umount`.

**Tests.** `a_mount_that_is_stopped_while_in_use_keeps_its_folder_shut_for_the_next` and `the_service_keeps_its_folder_shut_through_a_restart_even_if_nothing_is_open`.
