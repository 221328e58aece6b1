# An exit or a downgrade freed a lock before its stores were saved

**Found by** a model that tried to break [the saving of stores at an unlock](../mount/lock-file-saves-no-stores.md), with the lock on one set and the mapped file on another that was short of servers.

**Cause.** `/proc` shows no mappings of a process that is exiting. So as not to wait for a stranger's stores, its close waited for none that an outage held up. A downgrade ignored the failure to save.

**Fix.** A downgrade fails, and keeps its lock as it was. An exit or an `execve` waits, however long the outage lasts, for the files that its process has opened with `O_RDWR`.
So does the exit of a fork of that process. If the opening thread has ended, its process group stands for it.

**Cost.** Such a process cannot end until the set is back, or its mount stops. Each `open` takes a `getpgid`.

**Not covered.** A mapping made through a descriptor that came over a socket or through an `execve`. Its exit still waits a minute for the write-back, as any does.

**Tests.** Those in `posix::other_sets` that begin with `an_exit_` and `a_downgrade_`.

**A gap found by reading.** A model saw that a file was listed as mapped only by a page-in, which a store into a cached page does not need. An `O_RDWR` open now lists it too.
We could not make that lose a store, since the pages go with the last such open file unless a call holds their lease. So it has no test.
