# `setxattr` moved a directory's mtime

**Found by** following up a suspicion about `setxattr`, in the simulator. With no fault, it showed in none of 200 tries.

**How it showed.** A mount made a file, and died before it had resolved its intent. Half a second later, another set an extended attribute of the directory. The directory's mtime then showed that time.

**Cause.** An intent that a later change overtakes [is dated to that change](refusal-moves-times.md), so that the ctime does not go back. But an intent has one time, which becomes the mtime too.

**Fix.** A change of an extended attribute now waits for the directory's changes of names, under a pause, as `utimes` does.

**Cost.** It pauses a busy directory. It waits for a second if a mount has died amid a change of names there, and fails while such a change is in doubt.

**Test.** `a_change_of_an_extended_attribute_leaves_a_directorys_mtime_alone`.

**What that left:** a rename of the directory overtakes such an intent in the same way. To make its vote wait would add a wait between transactions.
An intent needs a second time for this, which changes the disk format. To keep the later of the two ctimes instead would freeze a ctime that a wrong clock has set ahead.

**The second fix.** Since format 10 an intent has both times, and only a later change of names moves its mtime. So `setxattr` no longer pauses
anything. The test is `a_rename_of_a_directory_leaves_its_mtime_alone`.
