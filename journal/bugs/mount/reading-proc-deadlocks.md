# Reading /proc could deadlock the mount

Reading a thread's state in `/proc` could deadlock the mount.

**Found by** the independent review of 4a7cdd4.

**How it showed.** By reading; Linux 7.3 does not show it. `/proc/TID/stat` takes the process's `exec_update_lock`. Older kernels hold that while `execve` closes files, and so while
they wait for the mount to answer a `FLUSH`. With a FIFO mounted over that file, the whole mount stops on any kernel.

**Cause.** The mount read the file from a task, while no other task could run, for a thread that it had answered and that was free to do anything. Its other reads of `/proc`
concern threads that are waiting for it.

**Fix.** A pool of threads reads the file (`quirks/waking.rs`). If that takes 0.4 s, the thread counts as one that `/proc` hides.

The searches of every process, for mounts and working directories, broke the same rule, and have threads of their own too.

**Cost.** A change of threads, for a `stat` that finds a file grown since a `SETATTR` on this machine.

**Test.** `posix::setters::the_mount_goes_on_while_it_cannot_read_a_setters_state`, and `posix::in_use::the_mount_goes_on_while_it_searches_the_processes_for_mounts`.
