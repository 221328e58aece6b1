# A refused `rmdir` moved its parent's times

**How it showed.** `rmdir` of a directory that was not empty gave `ENOTEMPTY`, and the parent had a new mtime. A rename onto such a directory also moved the ctime of what it would have renamed.

**The cause.** The parent votes at the same time as the victim, and a directory's times move when it votes.

**The fix.** A call whose refusal can be foreseen begins with a [rehearsal](bug-false-enotempty.md), which moves no time. That is one whose victim is a directory with entries, or a rename into a
full set. In a full set, a create asks the new inode first. The kernel itself refuses what the permissions forbid.

**What is left.** A call that loses a race may still have moved times. To set them only when the intent is resolved would cure that, but every `stat` of a directory would then depend on every
change of a name in it. It would wait a second for a dead client, and fail while the set of a rename's other directory is down. We judged that the greater harm, and did not build it.

**The cost.** Removing or replacing a directory takes one more read, which is a request unless the mount has the directory cached.

**The test.** `a_call_that_is_refused_for_a_directory_that_is_not_empty_moves_no_time`. `a_rename_that_loses_a_race_moves_no_time` shows what is left, and is expected to fail.
