# `rm ../x` deleted the old parent's file, long after a short outage

**Found by** a model that checked a record of calls under faults, at e036ebb7.

**How it showed.** A mount missed one set for 2.6 s, which had only an ancestor of a working directory. Another machine moved that directory meanwhile. Its `..` led to the old parent from then on.

**Cause.** The kernel follows a move only by a walk down the new path. That walk ran out of time, the call went on, and the mount counted it as the move's one try.
The limit of one is meant for kernel locks that are never free.

**Fix.** A call in a directory that is known to have moved first waits for the servers of its new path, as a call by that path would. A try counts only if they answered before it and after it,
and the directory is still away. Likewise, a silent old parent no longer passes for proof that a directory has stayed.

**Cost.** If the outage lasts, calls in that directory get `EIO`, or wait on a `hard` mount, although most never use `..`. The mount is asked the same question for all of them. Following a move reads the path two more times.

**What stayed.** A try that local programs' locks defeated for 750 ms still counted. We then built a patch that had the mount go on trying by itself, which left `..` wrong until the lock was free.
Now no try counts, and [a call whose try fails gets `ESTALE`](../../decisions/errors-for-guessed-names.md).

**Test.** `dot_dot_is_the_new_parent_during_and_after_an_outage_of_a_set_further_up`.

## The same outage detached a mount

A model that tried to break our fixes found this, on e036ebb7 too. A look at the old name got `EINTR`, the outage spent the one refusal that a move gets, and the next look detached the tmpfs in the directory.
Such a lookup now waits for the new path's servers, or fails with them, and a refusal counts only if they answered. The test is `a_mount_follows_a_move_to_beneath_a_set_that_is_briefly_down`.
