# Servers that start with no byte free can leave the top directory unreadable

**Open,** as `full-start-cannot-be-mounted`, with no test yet.

**Found by** the independent check of the fixes for full sets, in two of two runs: an `rm` in the top directory, a kill of all servers, and a start with three disks filled. Two filled disks passed.

**Cause,** from the logs. The servers resolve the last intent although fewer than five have room. The entry lands on three, and the recovery needs promises that the other three cannot sync.

**Next.** Begin no entry while fewer than five servers can sync.
