# One set's unsaved writes stopped every rename and unlock of their mount

**Found by** an independent check.

**How it showed.** A `hard` mount wrote behind on a set that lost two servers. A rename and an unlock on another set still waited after 30 s, and so did the machine that wanted the lock.

**Cause.** Nothing says which files a rename or a lock vouches for, so both waited for every run.

**Fix.** They still do, until a run has had a setback. From then on it counts only for a call on its own file, or by the thread that has opened or last written it. The write lease keeps others from missing its writes.

**What we turned down.** To go by the process would stop a whole gateway, which is one process.

**Cost.** By reasoning: in an outage of over 5 s, one thread's unlock can return while another's writes are unsaved. They are lost only if the machine dies too.

**Test.** `one_sets_outage_holds_up_only_the_renames_and_unlocks_of_its_writer`.
