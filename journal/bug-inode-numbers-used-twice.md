# Inode numbers were used twice, and all came from set 0

**How it showed.**

- After all six folders were restored from a backup, a running mount's descriptor for a newer file wrote into an unrelated new file. With two sets, removing a dangling name destroyed such a file.
- A salvage that was interrupted in its last step never raised the count, and the next mount's creates erased every file in quarantine.
- A writer could lower the count to the same effect, or raise it and stop all creates for good.
- While set 0 was read-only, a mount that had made no file could make none in a healthy set, and eight callers failed one after another, over 40 s.

**The cause.** One count on set 0 was the only record of the numbers in use. It went back with that set, and every first create needed it, under a mutex.

**The fix.** Each set has a counter of its own, and the count [keeps up with the wall clock](../docs/PROTOCOL.md#inode-numbers). Nothing on the restored disks can know what was given out after the backup, so the
knowledge has to come from a clock or from chance. Random blocks would collide without any fault: an id has room for 48 bits of number. With the clock, a restore is safe unless the clock is wrong as well, and a wrong clock alone is harmless.
A count that has reached the end starts again from the clock. Callers that have waited behind a failed reservation try side by side.

**The cost.** Blocks have 1,024 numbers instead of a million, or a few new mounts would put the count hours ahead of the clock. So one create in 1,024 takes another round trip, and the first in each set does. Inode numbers are now about 2<sup>61</sup>.
Older volumes need no migration: their numbers lie below the clock's.

**What broke the first fix.** The clock was no help while the count was ahead of it: for 10 s after 300 mounts had made their first files, for ever after one leader's clock had been years ahead, and always with clocks that were never set. A crowd now
gets blocks of 16, so that the count stays less than a server's start ahead. Where the clock is of no use, each new leader of the counter leaps ahead at random. A restore then reuses a number with odds of about the numbers lost and
made since, over 2<sup>32</sup>. Leaps stop at seven eighths of the range, so no clock can use the numbers up.

**What is left.** If the clocks are set back along with the disks, to a time after the backup, the set is exactly as it was then, and only chance could make it give out other numbers. A leap at every change of leader would do that, but would put the count ahead of the clock for good, and
so trade the certainty of an ordinary restore for odds. That case has a test that is expected to fail. A hostile writer [cannot touch a counter](bug-writer-tampers-with-the-counter.md).

**The tests** are in the simulator's `farm::inode_numbers`. `a_false_count_of_inode_numbers_does_not_stop_creates` replaces a test that expected `ENOSPC`. Two other tests keep their limits: the count of bytes for a small write now picks a file with the order of fragments that it
used to get by chance, and the count of calls that go to a home leaves out the requests for numbers.

New ids also moved two tests off their luck. `an_overload_ends_no_healthy_lease` now names the homes that its directories used to get. With some others it fails, as it does at 4a7cdd4. That is a fault of its own, and has a test that is expected to fail. The test of a recovery
by a home that is cut off now runs 45 seeds to stage its 40 recoveries, and holds all 45 to its limit.
