# An exit or a downgrade freed a lock before its stores were saved

**Found by** a model that tried to break [the saving of stores at an unlock](../mount/lock-file-saves-no-stores.md), with the lock on one set and the mapped file on another that was short of servers.

**Cause.** `/proc` shows no mappings of a process that is exiting. So as not to wait for a stranger's stores, its close waited for none that an outage held up. A downgrade ignored the failure to save.

**Fix.** A downgrade fails, and keeps its lock as it was. The test is `a_downgrade_fails_if_a_long_outage_keeps_its_stores_unsaved`.

**The exit is still a known issue.** [We had it wait](../../unfinished/exit-waits-for-stores.patch) for the files that its process, or one that it was forked from, had opened with `O_RDWR`.
A model that tried to break that showed the guess wrong both ways. An unrelated program of the same script hung, unkillably, for the whole outage. A daemon, and a program that got its file from a shell, did not wait.
To go by faults would be closer, but a store into a cached page sends no request. The next try should let the process end, and keep only its lock.

**A gap found by reading.** A model saw that a file was listed as mapped only by a page-in, which a store into a cached page does not need. An `O_RDWR` open now lists it too.
We could not make that lose a store, since the pages go with the last such open file unless a call holds their lease. So it has no test.
