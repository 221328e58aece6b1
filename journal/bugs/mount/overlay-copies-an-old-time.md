# An overlay copied a directory's old time

Overlayfs was given an old time for a directory that had been busy.

**Found by** whom was not recorded. It had been a stated limit.

**How it showed.** Another machine filled a directory, and stopped. An overlay was then mounted with that directory in its lower layer, and a file was made beneath it. The directory's copy in the upper layer had an `mtime` from before the other machine's changes.

**Cause.** The mount answers a check of a busy directory's permissions from a lease that covers no times, and knows such a check by the caller's system call. Overlayfs makes its own `stat` in the middle of an `open`, with the very same request.

**Fix.** Overlayfs sends `STATFS` to each layer when it is mounted. Once a `STATFS` has come from a thread that is mounting something, or that `/proc` hides, the mount no longer takes that shortcut. A wrong guess costs only time.

**Cost.** From then on, each check of a directory that other machines keep changing takes a round trip on that mount.

**Test.** `posix::callers::overlayfs_copies_up_the_time_of_a_directory_that_another_machine_has_just_changed`.
