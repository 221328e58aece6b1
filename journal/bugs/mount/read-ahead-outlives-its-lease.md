# Bytes that were read ahead outlived their lease

**Found by** a model that checked real mounts against the promises, and read the code behind them. e036ebb7 has it too.

**How it showed.** A machine read the start of a file through a mapping while it also had the file open with `O_RDWR`, and closed that descriptor.
Another machine overwrote the file. The reader went on, and got 384 KiB of old bytes. It took no fault.

**Cause.** What a page-in reads beyond its request is kept for the next one, while the node's epoch stays the same. An exclusive lease that ended
because nobody needed it began no new epoch. The mount then had no lease, and so heard of no change.

**Fix.** The end of that lease begins an epoch. A node without any lease also keeps no such bytes, however it came to have none.

**The same mistake elsewhere.** A shared lease ends only after its sweep, but its epoch ends before. A page-in that read meanwhile and then failed
could leave bytes behind in the same way. The second rule covers that. It was found by reading, and has no test.

**Cost.** One more read after such a close.

**Test.** `what_a_mount_has_read_ahead_ends_with_its_lease`. Its first form passed without the fix, because the reader had written the file itself.
