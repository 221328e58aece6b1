# A lock call succeeded after its lock had been lost

An exclusive `flock` returned success while another machine held the lock.

**Found by** a model that tried suspected losses on real processes.

**How it showed.** A mount was silent for 10 s while 24 programs took and freed locks, and another machine took those. Afterwards up to 12 calls succeeded.

**Cause.** A grant is news of the past. The mount answered on it however long it had lain in a socket, or however long the next step had waited for the file's size.

**Fix.** The last step before the answer is the check that a change gets: pongs must show that the lock stands for 3 s more, or it must get a new serial.
If it is lost and was its owner's first, nobody has counted on it, so the mount lets it go and asks again. A further range of an owner whose locks are lost gets `EIO`.
A call that fails after its grant now frees the bytes that it had gained. Before, only an owner's first lock was freed.
A model's review then saw that another thread of that owner might have been granted the same bytes meanwhile. So a call that has overlapped another of its owner's frees nothing, and gives `EIO`. No test stages that.

**The gap that stays** is a pause of over 3 s in the microseconds between that check and the write to the kernel. No program can tell that from being paused itself just after the
call, and it is covered in the same way: the lock counts as lost, and the mount refuses every later call.

**Cost.** No message while pongs are in time. A read-only mount, whose locks can be ousted, makes one more read for each lock.

**Wrong turns.** Our first test paused a mount whose programs were queued, and then granted their locks. It passed without the fix, since a waiter whose news is late
already leaves the queue. The bug needs a pause between a grant and its answer. On real processes such a test could also hit the gap that stays, so it runs in the simulator.

**Test.** `a_lock_that_is_lost_before_its_call_returns_is_waited_for_again`.
