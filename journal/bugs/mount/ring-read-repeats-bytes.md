# A ring's read at offset -1 gave the same bytes twice

**Found by** a model that recorded calls on real mounts, and checked them against the promises.

**How it showed.** One machine appended records and rewrote a header. Another read the file to its end through `io_uring` at offset -1. In 94 of 14,971 passes it got records twice, with no error and no fault.

**The cause.** After a short read, the ring asks for the rest of the buffer. The mount [refuses that](ring-read-in-two-parts.md) if the first part has changed. The kernel then reports the first part, but it stores the
position only if the *last* request succeeded. An outage's `EIO` for the second request has the same effect.

**The fix.** Such a request gets a count of zero in place of any error, which ends the read with its first part and moves the position. Zero would be a false end of file if the request were the program's own. At offset -1
the two can be told apart: a program's own read begins at the position, while the ring's begins beyond it, and ends where an entry's buffer does. The mount already read those entries, for [kernels that never move the position](ring-position.md).

We turned down answering with the newer tail. That moves the position too, but gives a buffer that the file never held.

**What is left.** `unseen-ring-read-repeats`: an entry that the mount cannot find or tie to its file. For a registered file nothing shows the position, so zero could be a false end.
A program could also get a false zero, in place of `EINTR` or `EIO`, if it read at offset -1, went back with `lseek`, and then asked a ring for just the rest of that buffer by its offset.

**The same mistake elsewhere.** A ring's write that is cut short and then fails leaves the position too. The kernel does that on every file system, and a count of zero would make it ask for ever.

**The cost.** One look at `/proc` for a read that was about to fail.

**The test** is `a_rings_short_read_moves_the_position_although_the_file_changes`. It failed before the fix.
