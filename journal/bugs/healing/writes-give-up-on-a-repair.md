# A write gave up on its fifth server, although the repair was getting on

**Found by** a model's independent attempt to break the code, with real processes.

**How it showed.** A server was down while large files were written. It came back, and another died before it had caught up. With five servers up, writes to those files gave `EIO` after 20 s. So could an append to a small log.

**Causes.**

1. Each time that a leader tells a server to catch up counts as a failed attempt. It could not tell a long repair from one that would never end.
2. Twenty-four large repairs took every place, and kept them to their ends.

**Fix.** The server answers such a prompt with `CatchingUp` while the repair gets on, which starts the 20 s anew. A home passes that on to its callers.
A step counts if it copies something, or if no earlier try has come as far. Counting every step would let a repair that always fails at its tenth keep a write waiting for ever.
A repair that passes eight steps moves to a queue for long ones, and leaves its place to the next inode.

**Not chosen.** A home could keep its callers while the repair gets on. But a home that misses one link would then wait out a repair that the next home does not need, so it still declines them after 2.4 s.
Long repairs could take turns by starting again, which would compare the whole file at each turn.

**What stays.** The write waits for the whole file's repair. To end that, a partial copy would have to count for the stripes that it has.

**Tests.** `farm::catching_up`, in the simulator, slows the returning server's syncs. Both tests gave `EIO` after 20 s before. Now a write outwaits a repair of over 100 s, and the log's append takes under 2 s beside thirty long repairs.
