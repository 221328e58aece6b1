# An exit or a downgrade freed a lock before its stores were saved

**Found by** a model that tried to break [the saving of stores at an unlock](../mount/lock-file-saves-no-stores.md), with the lock on one set and the mapped file on another that was short of servers.

**Cause.** `/proc` shows no mappings of a process that is exiting. So as not to wait for a stranger's stores, its close waited for none that an outage held up. A downgrade ignored the failure to save.

**Fix.** A downgrade fails, and keeps its lock as it was. The test is `a_downgrade_fails_if_a_long_outage_keeps_its_stores_unsaved`.

**A first try for the exit.** [We had it wait](../../unfinished/exit-waits-for-stores.patch) for the files that its process, or one that it was forked from, had opened with `O_RDWR`.
A model that tried to break that showed the guess wrong both ways. An unrelated program of the same script hung, unkillably, for the whole outage. A daemon, and a program that got its file from a shell, did not wait.
To go by faults would be closer, but a store into a cached page sends no request.

**The fix for the exit** lets the process end, and keeps only its locks. It guesses no more. A mapping needs a descriptor, and the kernel reports each `close` with its process's id. So the mount notes who has closed
each `O_RDWR` file, waits until the exit has closed its last, and saves those files. For a process that has called no `execve`, any file counts that anybody has closed. For a caller that `/proc` hides, all count,
and so its unlock now also waits for them. That ends `exit-waits-for-a-strangers-stores` too, which a model found with loads of locks beside 2,000 idle mappings.

**Cost.** The lock of a forked or hidden process can stay through an outage that holds up only a stranger's stores, and a hidden caller's unlock can wait a minute and give `EIO`. Lock calls on the file wait for a save that no outage holds up.

**Tests.** `an_exit_keeps_its_lock_until_its_stores_are_saved_after_a_short_outage`, the two after it, and `a_strangers_idle_mappings_do_not_slow_a_lock_holders_exit`. We saw all four fail without the fix.

**A gap found by reading.** A model saw that a file was listed as mapped only by a page-in, which a store into a cached page does not need. An `O_RDWR` open now lists it too.
We could not make that lose a store, since the pages go with the last such open file unless a call holds their lease. So it has no test.
