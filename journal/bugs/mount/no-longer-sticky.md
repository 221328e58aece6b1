# A false `EPERM` after `chmod -t`

A directory that was no longer sticky gave `EPERM`.

**Found by** the independent review of 4a7cdd4, with new seeds of the simulator.

**How it showed.** In the simulator, under seed 5010718 and then staged. A user's unlink or rename began in a sticky directory. Root cleared the bit, and only then put a file of its own
under the name. The call gave `EPERM`, although it was allowed at every moment.

**The cause.** A call learnt that its directory was sticky, and asked every later victim for its owner, without ever asking the directory again.

**The fix.** A directory refuses a vote that is wrong about the sticky bit in either direction, and the call then changes its mind. A victim's `EPERM` stands only in a
[rehearsal](../names/false-enotempty.md), in which the directory's intent keeps a `chmod` out. It costs nothing beyond that rehearsal.

**The tests.** `a_directory_that_is_no_longer_sticky_refuses_nobody` and `a_directory_that_is_no_longer_sticky_refuses_no_rename`.
