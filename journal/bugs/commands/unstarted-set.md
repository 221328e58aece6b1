# `evict`, `fsck` and `heal` failed while an added set had not been started

**Found by** a model's independent attempt to break the code.

**How it showed.** Between `volume add-set` and the start of the new servers, no client could be evicted, `fsck` failed, and `heal` never succeeded.

**Cause.** They needed answers from every set in the description, although a set holds no files until it is opened.

**Fix.** `evict` needs only the open sets, and `fsck` reads only those. `heal` gives up on a set that is not open once none of its servers has answered for two leases, and says so.

**Cost.** None.

**Test.** `a_set_that_has_been_added_and_not_started_holds_up_no_command`, in the cluster tests.
