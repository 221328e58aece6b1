# A killed mount never ended

**How it showed.** Programs mapped and `fstat`ed a file that another machine was growing, and their mount got SIGKILL or SIGTERM. One time in four
the process stayed, and neither it nor its callers could be killed.

**Cause.** The notification that raises the kernel's size waits, uninterruptibly, if the file's last page is being read. With the rest of the mount dead, nobody answered that read.
The waiting thread kept `/dev/fuse` open, so the kernel never failed the read. It kept the fd keeper's pipe open too.

**Fix.** A descriptor table of its own would not help that thread, because the call that it is in holds the device. So the connection has to be aborted from
outside. The fd keeper now gets a parent-death signal, from a thread that does nothing but wait for it. After its three seconds it writes to the connection's
`abort` file, which the mount opened at its start. This frees any thread, whatever it waits for.

Root gets that file from a detached instance of `fusectl` if need be. Other users need `/sys/fs/fuse/connections`, and the mount warns if it is missing. There, or
if the keeper is killed together with the mount (it has a process group of its own, but the same cgroup), the hang is still possible, and `umount -f` ends it.

**Cost.** One idle thread.

**Test.** `lifetime::a_mount_ends_even_while_it_waits_for_a_page_that_it_has_yet_to_read`. What is left shows in `lifetime::a_mount_ends_even_if_its_fd_keeper_is_killed_with_it`,
which is expected to fail.

**Tried against the fix.** The script that showed the bug passes, with `SIGKILL` and with `SIGTERM`. By reading, the hang remains possible if the keeper is killed together with the mount, as when a container's first process dies. `umount -f` ends it.
