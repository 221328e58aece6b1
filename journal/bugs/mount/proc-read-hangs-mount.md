# A look into `/proc` could stop the whole mount

**Found by** a model that read [this journal](../../decisions/kernel-modes.md#what-the-flag-costs), at e036ebb7.

**How it showed.** Nobody has hit the race. With a FIFO bound over a writer's `/proc/TID/syscall`, the mount answered nobody for as long as that read waited.

**Cause.** Tasks read that file themselves, on the turn that they share with the pings. The read waits for the thread's `execve`, which waits for its asynchronous writes, and so for the mount.
A test of `wchan` left a gap. The read also waits until the thread is off its processor's queue (`wait_task_inactive`), which the scheduler can put off for a thread of low priority.

**Fix.** No task reads it any more, whoever the caller is. Threads of a lane of their own do. So do others for the `status` of a write's sender: the reader of that file holds the sender's memory for a moment,
and if the sender exits just then, it is the reader who waits for the writes.

Tasks still read the `status`, the maps of ids and the namespace of a caller that is waiting for their answer. It cannot exit, and those files take no lock that sleeps.

**Cost.** Two more changes of thread for each look: in a lookup that no lease answers, a check of a busy inode, and an append.
In three turns on four busy cores, the median cold `stat` took 1.10 to 1.37 ms with the release of 0.2.0, and 1.16 to 1.40 ms with a debug build of the fix. Appends took 2.1 to 3.2 and 1.7 to 4.0 ms, which is too noisy to show a cost.

**Test.** `the_mount_goes_on_while_a_look_at_a_writers_call_waits`.
