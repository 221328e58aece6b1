# A full local disk refused locks on the volume

**Found by** a model that ran loads of file locks on real mounts. e036ebb7 has it too.

**How it showed.** Once the disk beneath the mount point was full, the 65th lock got `ENOLCK`.

**Cause.** Each lock is listed in two places for the next mount, and both lists had to grow. A disk that was full from the start was already passed over.

**Fix.** A list that cannot grow is removed, unless it is the last. Leaving it would hide locks, since a successor reads only one.

**Cost.** A successor in another container then finds no list, as with a disk that was full from the start.

**Test.** `a_full_disk_beneath_the_mount_point_refuses_no_lock`.
