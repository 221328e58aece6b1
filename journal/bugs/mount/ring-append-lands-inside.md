# After a gap, an append through io_uring landed inside the file

**Found by** a model's check of a record of calls on real mounts.

**How it showed.** While a mount was cut off, another machine extended a file to 64 KiB. An `RWF_APPEND` that began afterwards landed at the old end, and
was overwritten when that machine filled its room.

**Cause.** Such a request looks like a plain write at the kernel's size. The leader takes it there if it meets only a hole. That is right for an append which
overlaps the extension, since it can count as the earlier one. It is wrong for one that began later.

**Fix.** If the file has left that size during a gap, the write gets `EINTR`, as other hidden writes in doubt do. Its repeat is not in doubt.

**Cost.** A hidden write that did mean the old end must be repeated too.

**Test.** `no_append_lands_in_room_that_was_made_during_a_gap`.
