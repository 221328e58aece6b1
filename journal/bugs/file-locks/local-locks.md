# A lock on a directory binds only one machine

A lock on a directory or special file binds only one machine.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**A limit of the kernel, which allows a file system neither a fix nor a refusal.**

**How it shows.** Two machines each take an exclusive `flock` on one directory, FIFO or device file, and both succeed.

**Cause.** The kernel passes a lock to a file system only if the open file's operations have an entry for it, and otherwise grants it by itself (`flock` in `fs/locks.c`, `vfs_lock_file`). `fuse_dir_operations` has none, and a special file
does not have FUSE's operations at all. So no request is sent, before the lock or after it. The last that the mount hears of is the `open`, which is the same as that of a listing.

To refuse a second machine's `open` would keep two machines from listing one directory. `/proc/locks` shows a lock only once it has been granted.

**Another try.** We looked again for any hook between the call and its grant. fanotify has no event for a lock, and a directory's operations still have no entry. There is one: `flock` and `fcntl` first ask the
security modules, so a BPF program on `file_lock` could refuse. That takes a kernel that was started with that module, and a program that the whole machine runs, which we could not try. So a refusal is not
shown to be impossible, and this is the known issue `local-locks`.

An independent test by a model found the same for `F_SETLEASE`. The FUSE protocol has no request for it, so the kernel grants a lease from its own count of open files.
Only the machine can refuse: `generic_add_lease` checks `fs.leases-enable`. The package sets that to 0.

**Test.** `posix::in_use::the_kernel_sends_no_request_for_a_lease_or_for_a_lock_on_a_directory` stops the mount's process, and then takes both. It fails on a kernel that starts to ask.
