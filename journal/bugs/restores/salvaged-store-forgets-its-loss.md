# A salvaged store forgot that it had lost its WAL

After two lost WALs, a salvage and a restart, a recovery dropped a saved write.

**Found by** the simulator, when an unrelated change moved the timing of an existing test.

**How it showed.** A write missed one server, and two of the other five lost their WALs in a power cut. After a salvage those two restarted while a third holder was down. The next recovery dropped the write in silence, in 3 seeds of 40.

**The cause.** A store [reports its loss across restarts](salvage-undoes-a-saved-write.md) if it counts as rebuilt. It counted so only if a peer remembered more of it than it had. A store that finds its own WAL damaged keeps its superblock, so often no peer does.

**The fix.** A salvage counts as a rebuild of every store whose loss it ends, and clears the record of the last pass. It costs nothing.

**The test** is `a_salvaged_store_remembers_a_loss_that_no_peer_has_seen`.
