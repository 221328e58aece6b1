# Saving a file at a full quota left it empty

**Found by** an independent check that followed the manual.

**How it showed.** A render had passed its show's quota by the slack. Saving a manifest of 2 kB again, with `O_TRUNC`, gave `EDQUOT` and left nothing.

**Cause.** The truncation freed too little to bring the tree below its limit, so the write counted as growth.

**Fix.** A file that shrinks while its project is overdrawn notes how many stripes it had, and may grow back to that. The right ends once the project has been below its limit,
since another file may then have taken the room. So a tree never grows while it is overdrawn.

A right that lasts for some seconds, or until the `close`, would let a user empty a file, fill another, and fill the first again, any number of times.

**Cost.** About 20 bytes in the state of such a file.

**What is left.** If the truncation does bring the tree below its limit, a slow save can meet the quota before its end, as on ext4.

**Test.** `a_file_can_be_saved_again_at_the_quota_unless_another_has_had_its_room_meanwhile`.
