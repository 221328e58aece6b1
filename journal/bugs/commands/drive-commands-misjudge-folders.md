# `drive add` took a bare mount point, and `drive drain` refused a converted folder

**Found by** two independent checks on real processes.

**How it showed.** A drive had failed to mount, and the server put its fragments on the system's disk. And root, following the guide, was told that a converted folder was another user's.

**The cause.** `add` asked only whether the folder was empty. `drain` trusted only root's folders, but a data folder belongs to the server's user.

**The fix.** `add` wants a mount point, but for a trial whose folders are all on the data folder's disk. There it says that nothing is mounted, and so still takes a server's first drive if the data folder is on the system's disk. `drain` becomes the folder's owner, as `convert` does.

**The test.** `the_bare_mount_point_of_a_drive_is_refused` and `root_drains_a_drive_that_belongs_to_the_servers_user`.

**The cost.** None.
