# A killed mount never ended

A killed mount waited for itself, and its callers could not be killed.

**Found by** the independent review of 4a7cdd4.

**How it showed.** Programs mapped and `fstat`ed a file that another machine was growing, and their mount got SIGKILL or SIGTERM. One time in four
the process stayed, and neither it nor its callers could be killed.

**Cause.** The notification that raises the kernel's size waits, uninterruptibly, if the file's last page is being read. With the rest of the mount dead, nobody answered that read.
The waiting thread kept `/dev/fuse` open, so the kernel never failed the read. It kept the fd keeper's pipe open too.

**Fix.** A descriptor table of its own would not help that thread, because the call that it is in holds the device. So the connection has to be aborted from
outside. The fd keeper now gets a parent-death signal, from a thread that does nothing but wait for it. After its three seconds it writes to the connection's
`abort` file, which the mount opened at its start. This frees any thread, whatever it waits for.

Root gets that file from a detached instance of `fusectl` if need be. Other users need `/sys/fs/fuse/connections`, and the mount warns if it is missing.

**With the keeper killed too,** as when a whole control group is, the hang remained. Notifications now go through a clone of the device, from threads that have no other descriptor (`quirks/waiters.rs`), and the threads that read a caller's
memory have none. So the descriptor from which requests are read closes, the kernel fails every request that the mount had read, and the notification ends.

**Cost.** Four idle threads, and one more switch between threads for each notification.

**What is left.** The clone keeps the connection alive while a notification lasts. If that waits for a read which the mount has not yet seen, nothing ends it. Callers can then be killed, which frees the mount if the read was one of theirs, and so does `umount -f`.
We killed 20 mounts with their keepers, beside programs that mapped and `stat`ed a growing file. Before, two hung beyond any kill. Now one hung until those programs were killed.

Only an abort fails requests that nobody has read (`fuse_abort_conn`), both notifications wait for pages uninterruptibly, and no process is left to abort. These would not do:

| | |
|---|---|
| A write to the `abort` file, linked in an `io_uring` behind a request that is cancelled when its thread dies | Tried. Linux 7.3 cancels the whole chain, hard links included |
| `FUSE_REQUEST_TIMEOUT` | It aborts a healthy mount too, for one long wait for a file lock, or a pause |
| Raising sizes and dropping pages as a program would, without the device | The kernel may discard any reply that takes no lock, and callers hold that lock |
| A keeper that leaves the control group | It takes root on the host, dies with a container anyway, and evades its supervisor |

**Tests.** In `lifetime`: `a_mount_ends_even_while_it_waits_for_a_page_that_it_has_yet_to_read` and `a_mount_ends_even_if_its_fd_keeper_is_killed_with_it`.
`a_mount_that_is_killed_with_its_fd_keeper_waits_for_no_read_that_it_never_saw` passes, now that the kernel [holds no read back](../file-locks/late-release.md).
`a_mount_ends_if_it_is_killed_with_its_fd_keeper_while_a_mapped_file_grows` is expected to fail, as the known issue `killed-keeper-hang`. On our Linux 7.3 a drop of pages can be killed, so only a raise shows it. The table above rules out four cures, which is no proof that there is none.
With no keeper [to hold them open](../../decisions/dead-relays.md), calls also fail while they can still land.

**The pin's turn.** After an unmount the mount closes its pin, and that thread waits for `FUSE_DESTROY`. A kill at that moment, as when a container ends just after `umount -l`, left it waiting for ever with the device open in its own table.
`a_caller_that_proc_does_not_show_keeps_its_groups` hung so once on overloaded cores. The pin is now closed last by a thread without the device. `a_mount_ends_when_it_is_killed_with_its_keeper_while_its_pin_awaits_the_last_answer` stages that moment by stopping only the thread that reads requests.

**A second way, which is open too.** A script killed a mount together with its keeper while 12,000 threads read one file. Seven minutes later 1,298 of those still waited, beyond any kill, and no file was mapped.
Five of the keeper's `asker` threads were inside the `ioctl` by which the turnstile asks the mount, and their table of descriptors had the device. So they waited for a connection that only their own end would close.
An abort ended it. We saw this once, and it has no test. The cure is probably the pin's: askers without the device.
