# With five servers back, a file that was getting large writes stayed unreadable

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** After a power cut under writes of 512 KiB, with five servers started again, up to 27 of 48 files gave `EIO` until the sixth was back. So did a file whose writer had died together with two servers.

**Cause.** An entry of over 56 KiB had no ring of extra fragments, so three holders could not decode it. Nor could they drop it. With one silent server and one that has restarted, and so may have lost
it, or with two silent ones, it may have been on five. A home that merged small appends made such entries too.

**Fix.** Every entry has the ring. Ceasing to count a restarted server would have cost nothing, but a disk that has gone back a moment looks just like one that has lost power, and an acknowledged write would be dropped.

**Cost.** A large write sends 2.5 times its size instead of 1.5 times, so a mount whose link is the limit writes 40% less: at most 50 MB/s on 1 Gbit/s, where it was 83. Four of the six servers also put
a quarter of the write's size in their WAL, whose two files so reach their full length of up to 66 MiB each on any volume that takes large writes.
`a_large_file_takes_about_one_and_a_half_times_its_size` therefore counts the WAL apart, and allows it the ring and no more. No format changes. A share is at most half of a batch of about 3 MiB, far below a frame, and the limit on prepared entries had counted whole stripes already.

The shares are now unequal, and at 1 Mbit/s the two parity servers had theirs 12 s before the others. Garbage collection took such an entry for abandoned, and its recovery failed the write. It now leaves
an entry for up to a minute to a writer that is alive and still holds the lock.

**What remains.** With only four servers, of which two hold an entry and a third has restarted, the entry may have been acknowledged, and cannot be decoded. Any answer could be wrong, so the file waits for a fifth.

**Tests.** `five_servers_that_are_back_after_a_power_cut_can_read_a_file_that_was_being_written` and `four_servers_can_read_a_file_whose_writer_died_with_the_other_two`, in the simulator.

**Tried against the fix.** All six servers lost power under eighteen writers and five came back, in each locking mode. No call failed. The larger entries did make [a slow link](../overload/slow-link-fails-large-writes.md) fail at higher rates than before.
