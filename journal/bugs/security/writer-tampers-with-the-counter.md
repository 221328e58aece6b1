# A writer could tamper with the counter of inode numbers

A writer could delete or set a set's counter of inode numbers.

**Found by** the independent review of 4a7cdd4, by reading.

**How it showed.** In the simulator, a `client` credential told the servers that a set's counter was deleted. Every create on that set then failed, for good. By raising the count past the clock and
lowering it again, it could also have numbers given out twice.

**The cause.** The counter was an inode like any other, and a writer is trusted with the whole state of an inode. But no other inode is needed by every create.

**The fix.** The validator lets a `client` credential do one thing to a counter: forward a request for numbers. Locks, log entries, news of commits and all other operations take an administrator or a server. So the
counter is always led by a home, under every mode of locking. A client holds its own operations to the same rule, so a hostile name or intent that leads to a counter costs it an error and not its session.

**The cost.** A mount that reaches five servers, none of which reaches four peers, could reserve numbers by itself. It now waits for the homes to decline, and then [does without the counter](../restores/creates-without-the-counter.md). With a home that is dead, paused, cut off or on a slow or hung disk, a first create took at most 0.25 s longer than before.

**The tests.** `a_writer_can_neither_delete_nor_ruin_the_counter` in the simulator, and `a_false_count_of_inode_numbers_does_not_stop_creates` on real processes. The tests of false counts now plant them as an administrator.
