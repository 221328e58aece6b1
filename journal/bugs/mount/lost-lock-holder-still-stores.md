# A mount that had lost a lock still took stores

**Found by** a model that checked the record of calls under faults.

**How it showed.** A lock file on one set guarded a mapped file on another. The holder was cut off from the lock's set, until another machine had the lock. Its later store was committed all the same.

**Cause.** Only page-ins were fenced. The pages that the kernel already had stayed, since their own lease was sound.

**Fix.** Once a file lock has under 3 s left for sure, the mount ends all its exclusive leases. That saves the stores so far. A page that can take stores is served only when a change could start.

**Cost.** While a locked file's set is out of reach, every writable mapping on that mount waits, as its other calls do. After a loss they get `SIGBUS` at their next use, and not only at their next new page.
A mount that is paused still cannot stop a store.

**Test.** `a_store_waits_while_a_lock_on_another_set_may_be_lost`.
