# A server with a hung drive could not be restarted

**Found by** an independent check on real processes.

**How it showed.** One drive hung in a write, and its server went on. After `SIGKILL`, every start failed with "Address already in use".

**The cause.** The drive's thread slept in the kernel, and shared the process's descriptors. So the port and the lock on the data folder outlived the process.

**The fix.** A drive's threads give up those descriptors when they start. A call that lands in the next run does no harm: what it frees was dead at a synced checkpoint, and what it appends has no row.

**The test.** `a_call_that_hangs_holds_none_of_the_servers_descriptors`.

**The cost.** One system call for each new thread.
