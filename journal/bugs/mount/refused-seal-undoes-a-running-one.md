# A refused seal undoes the preparations of one that is under way

**Open,** as `refused-seal-undoes-a-running-one`, with no test yet.

**Found by** the independent check of the prepared seals. A user's refused `seal` ran beside root's. Root's then sealed a file that was open for writing (one run of one), or met a lock and left the tree half sealed (two of two).

**Cause.** An inode's mark does not say whose it is, so any refusal clears it.

**Next.** Give the mark its command's id, and let only that command undo or complete it.
