# An old image of a drive passed for the drive

**Found by** a check on real processes by somebody who had not written the drives. It unmounted a drive under load, put an older image of the device in its place, and mounted that.

**How it showed.** `sixfold heal` said that every server held everything. With two other servers stopped, 4 of 22 large files gave `EIO`.

**The cause.** A server looks into each bay once a second, and knows a copy by its device, inode and time of birth. An image has the same three, and the swap took less than a second. Only the next listing, ten minutes later, would have shown the short segments.
The tests had all swapped folders, whose inodes differ, and the simulated bay counted each swap.

**The fix.** Each job on a drive first checks the length of its newest segment. Segments are written in order, so a copy that lacks anything lacks that. A mount's id would not do: kernels before 6.8 use one again, and a virtual disk can be reverted under its mount.

**The test.** `an_old_image_of_a_drive_that_is_mounted_between_two_looks_is_noticed_at_the_next`.
