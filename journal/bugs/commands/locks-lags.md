# `locks` missed a file lock that had just been granted

**Found by** a model's independent attempt to break the code.

**How it showed.** For about 0.1 s after `flock` had returned, `sixfold locks` showed no holder.

**Cause.** It reads the newest version that a server knows to be committed, so as to disturb no holder. Servers hear of a commit only with the leader's next message.

**Fix.** It waits until a server has committed the newest entry that any had prepared when the command began.

**Cost.** It waits for up to 2 s if that entry's writer has died.

**Test.** `locks_shows_a_file_lock_as_soon_as_it_has_been_granted`, in the cluster tests.
