# After one lost lock, stores under later locks were lost too

**Found by** a model's independent attempt to break the code.

**How it showed.** A program repeated three steps: lock a file, add one to a counter in its mapping, and unlock. Its mount was paused once. After 110 rounds without an error, the counter was 10.

**Cause.** When a lost lock is let go, the kernel may still have pages with stores that were made under it. So the mount refused write-backs through that file's descriptors, for as long as they stayed open. Only `msync` would have said so.

**Fix.** A new lock on the file drops all its pages anyway, while their write-backs are still refused. The refusal now ends there. A write-back that had reached the mount before is still refused.
After a lost claim on a database's shared memory the refusal stays for good, since the database knows nothing of that claim.

**Cost.** Each lock takes one pass over the mount's open files.

**Test.** `stores_under_a_new_lock_count_and_those_under_the_lost_one_do_not`.

**Still open,** as `silent-unlock`: the stores of the round that lost its lock are refused, as they must be, and its unlock returns 0. The kernel writes pages back whenever it likes, so the mount would have to fail the unlock for any earlier refusal.
It cannot see whether `msync` has reported that one already, and a program that unlocks in its error path would get a second error. We have not tried that.
