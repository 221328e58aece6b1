# Inode numbers were used twice, and all came from set 0

A restore or an interrupted salvage gave ids out again, and a first create needed set 0.

**Found by** the independent review of 4a7cdd4.

**How it showed.**

- After all six folders were restored from a backup, a running mount's descriptor for a newer file wrote into an unrelated new file. With two sets, removing a dangling name destroyed such a file.
- A salvage that was interrupted in its last step never raised the count, and the next mount's creates erased every file in quarantine.
- A writer could lower the count to the same effect, or raise it and stop all creates for good.
- While set 0 was read-only, a mount that had made no file could make none in a healthy set, and eight callers failed one after another, over 40 s.

**The cause.** One count on set 0 was the only record of the numbers in use. It went back with that set, and every first create needed it, under a mutex.

**The fix.** Each set has a counter of its own, which [leaps at random](../../../docs/design/admission.md#inode-numbers) after a restart of its servers. Nothing on the restored disks can know what was given out after the backup, so the
difference has to come from a clock or from chance. Random blocks would collide without any fault, since an id has room for only 48 bits of number. Random leaps of one count never do.
The count is kept apart from the counter's size, so no operation lowers it, and a hostile writer [cannot touch a counter](../security/writer-tampers-with-the-counter.md). A count that has reached the end starts again. Callers that have waited behind a failed reservation try side by side.

**Our first fix went by the wall clock,** and was nearly certain to reuse numbers on a busy set whose clocks had gone back too. Leaps alone were safe only by the odds, even with right clocks. The counter [now has both](unlucky-restore.md).

**Tried against the fix.** The numbers do not run out, but a server that restarted every second for a month would have shrunk the leaps to about 2<sup>14</sup> for good, and so would a client that asked two homes in turn. The counter now remembers six leaders' clocks, and
does not leap again for the same lone server. Two servers that keep crashing while files are made still shrink the leaps.

**The cost.** Blocks have 1,024 numbers, so one create in 1,024 takes another round trip, and the first in each set does. Inode numbers are about 2<sup>61</sup>. The counter's state has a new field in format 9, and needs no migration.

**The tests** are in the simulator's `farm::inode_numbers`, and beside the code. `a_false_count_of_inode_numbers_does_not_stop_creates` replaces a test that expected `ENOSPC`. Two other tests keep their limits: the count of bytes for a small write now picks a file with the order of fragments that it
used to get by chance, and the count of calls that go to a home leaves out the requests for numbers.

New ids also moved two tests off their luck. `an_overload_ends_no_healthy_lease` now names the homes that its directories used to get. With some others it fails, as it does at 4a7cdd4. That is a fault of its own, and has a test that is expected to fail. The test of a recovery
by a home that is cut off now runs 45 seeds to stage its 40 recoveries, and holds all 45 to its limit.
