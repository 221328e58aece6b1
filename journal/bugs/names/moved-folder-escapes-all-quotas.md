# A folder that was moved while its quota was removed escaped all quotas

**Found by** an independent check on real mounts.

**How it showed.** Shots were moved up from a sequence into its show while the sequence's quota was being removed. 10 of 300 kept the dead id, gave `EXDEV` for good, and counted nowhere.

**Cause.** The warden labels a directory before its children, and a move compared only the two directories. So a child could leave the tree before the walk had come to it.

**Fix.** A move gives `EXDEV` while its inode still has the id of an ending project, of which it is not the top.

**What is left.** A folder that has its label may leave before its children have theirs. The walk follows it, but another warden that takes over just then does not. `--recount` on the outer quota mends that.

**Cost.** On a volume with quotas, a move between directories reads its inode's permissions, which its lookup has just leased. That is reasoned.

**Tests.** `nothing_leaves_an_ending_quota_with_its_label`.
