# A dead drive passed for sound

**Found by** an independent check on real processes.

**How it showed.** A drive's device failed every read and write, and its ext4 stayed mounted. Clients met the errors, and yet `status` said that the data was safe. With two other servers stopped, 15 of 40 files gave `EIO`.

**The cause.** All that judged a drive was answered from the kernel's caches, and a failed read marked only its own fragments.

**The fix.** After a failed read, and once a minute, the look into a bay reads a block from the device itself. If all of up to eight places fail, the drive is away.

**The test.** `a_drive_whose_device_has_died_is_away_once_a_read_has_failed`.

**The cost.** One read a minute on each drive.
