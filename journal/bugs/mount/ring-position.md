# Writes through a ring at the file's position overwrote each other

On a kernel that leaves a ring's position unmoved, two writes at offset -1 both landed at the start, and both succeeded. The manual called that a limit.

**Found by** a model that read the manual for admitted losses.

**Cause.** A request does not say that its offset was [the position](../../decisions/unmarked-requests.md#a-rings-position). The proof overlooked that the ring's entry does.

**Fix.** On such a kernel, the mount looks for an entry at offset -1 whose descriptor is of this file and stands at this offset, and refuses the call with `EOPNOTSUPP`. Appends and calls with offsets go on. An entry that it cannot find is the known issue `unseen-ring-position`.

**Cost.** Only on such a kernel, and once any program has used a ring on the mount: each read and write looks at its caller in `/proc`, and a ring's also at its entries. A call that names the very offset of an earlier, refused entry is refused too while that entry is in the ring.

**Wrong turns.** We first meant to refuse to mount while rings are enabled, which is exact and would have deleted the asynchronous mode. But Linux 6.18 is such a kernel, and most of its users never use a ring.
To move the position ourselves, through a borrowed descriptor, fails because the kernel writes its old copy back.

**Tests.** `a_ring_moves_the_position_or_is_refused`. On Linux 7.3 a mount that takes `FUSE_ASYNC_DIO` stands for such a kernel. We had no older one to try.
