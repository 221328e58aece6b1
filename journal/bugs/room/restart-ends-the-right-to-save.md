# A restart of the servers ends a file's right to be saved again

**Open,** as `restart-ends-the-right-to-save`, with no test yet.

**Found by** the independent check of the fixes for full sets and quotas. It showed in three of three runs that restarted all six, and not with one.

**Cause,** by reading. A restarted server first reports no overdrawn project, so a session takes its next report for a new overdraft.

**Next.** Let a server that has no count yet say so.
