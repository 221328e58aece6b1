# A hidden `utimensat` waited 10 s

A hidden `utimensat` or `setxattr` stalled beside another machine's truncations, and so did every call on that file, on all machines.

**Found by** a model that read the fix for plain calls. [The mixed load](../../experiments/mixed-load.md) first showed it, within 10 s.

**Cause.** These calls ask for the attributes while they have the inode's lock. The answer waited for a raise of the kernel's size, and the raise for a barrier behind that lock.
The mount knows a plain call by its number, but not a 32-bit program's or a ring's.

**Fix.** Once a hidden caller's request for attributes has taken 50 ms, the mount reads its thread's stack in the kernel. Three of the kernel's exported functions check permissions only under that lock.

**Wrong turns.** Our first fix looked only in the wait for the raise. The load still stalled in steps of 0.8 s, so the look now runs beside the whole request.
We had also meant to count every hidden call as one that may have the lock. But a raise must know that the last truncation has finished cutting its pages,
and only a sure holder of the lock shows that. To answer without the raise would show a hidden `stat` an old size.

**Cost.** A timer for each such request that is not answered at once.

**Since then.** A mount that may not trace its caller cannot read the stack either, and a model found that `utimes` and `setxattrat` were not known by their numbers.
So every slow request now counts as one that may have the lock, its stack is read whatever its number, and [a probe](hidden-truncation-keeps-its-lease.md) shows that a truncation has finished cutting.
We first thought that [turns](../../decisions/holds.md) made the last two needless. But a rival's kernel cuts although the file does not shrink, and that model's script stalled for 10 s.

**Test.** `hidden_changes_of_attributes_return_beside_appends_and_truncations`.
