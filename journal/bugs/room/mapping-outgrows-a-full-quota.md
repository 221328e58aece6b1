# A mapping still grows a file past a full quota

**Open,** as `mapping-outgrows-a-full-quota`, with no test yet.

**Found by** the independent check of the fixes for full sets and quotas. Thirty turns of a small hole and stores took 24 MiB, against 0.8 without the holes.

**Cause.** `RoomForHoles` rounds any refill up to its trial of 1 MiB, and otherwise goes by the mtime, which the owner can set.

**Next.** Note in the inode that this overdraft's trial is spent.
