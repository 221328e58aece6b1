# Making a name gave `ESTALE` beside another machine's moves

**Found by** models that checked records of calls on real mounts, three times.

**How it showed.** With no fault, `mkdir`, `symlink` and `link` gave `ESTALE` in 15 of 2,578 racing calls, and in none without moves of directories. `EEXIST` was due.

**Cause.** The name led to a directory that the kernel had under another parent. To move its node, the kernel only tries for two locks, and it repeats none of these calls if it misses one.
The mount therefore answers them with a stand-in. But it gave the true node whenever an earlier move was unconfirmed, since the kernel drops a name that gets another node.

**Fix.** To drop a name harms only a directory that is open, is worked in, or has a mount beneath it. Every other now gets the stand-in.

**Cost.** Such a lookup searches `/proc` twice, for up to 0.5 s each.

**Test.** `the_name_of_an_unused_directory_is_taken_although_the_kernel_cannot_follow_it_there`, which we saw fail without the fix.

**It is only narrowed.** The finder's load still got 2 such errors in 2,263 calls, which we did not trace. A directory that is in use gets them as before. No request says whether the kernel has the name already,
and that decides which answer is harmless. This is the known issue `racing-names-refused`, with three more cases that we reproduced and left:

| Case | Why it stays |
|---|---|
| A create loses twice to a symlink | Only the kernel can follow a symlink. `ESTALE` makes it start again, but only once |
| An open directory is opened at its new path while its old parent is locked | A second node would grant a second exclusive `flock`. To wait for the parent instead has no bound |
| A `chmod` follows a `chgrp` that the kernel has missed | The kernel has stripped the set-group-id bit by the old group, and the request does not show whether it was asked for |

**A wrong guess.** An `ESTALE` from `linkat` had been put down to an open file with no links, and we wrote a fix for that. But its test passed without it, and so did about 400 such calls, racing or not.
Each that failed gave `ENOENT`, as on Linux. The finder's load also moved directories to the new name, which is this bug. We dropped that fix, and kept `an_open_file_that_has_no_name_is_not_found_for_a_link`.
