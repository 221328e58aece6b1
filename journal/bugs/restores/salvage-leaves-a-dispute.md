# A salvage left a dispute open, and its mend never ended

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** The peers had changed a disputed directory while its holder was down. After the salvage, the whole set gave `EIO`.

**Cause.** One comparison of versions declined to put the aside back, and another declined to close its dispute. A mend waits for every dispute.

**Fix.** A salvage ends every dispute. What it does not put back stays in quarantine.

**Cost.** None.

**Test.** `a_salvage_ends_a_dispute_that_the_peers_have_written_past`.
