# A salvage copied no kept versions

After a salvage, the rebuilt servers had nothing of any snapshot, and a snapshot that was on only three of the others gave `EIO`.

**Found by** an administrator's trial on real processes: two empty folders, one old folder, and `heal --salvage`. The simulator's salvages had no snapshots.

**How it showed.** Three of four snapshots could still be read, from exactly four servers, and `status` said that all was well. The newest could not be opened at all.

**The cause.** A repair asks the peers which version a snapshot has. A server answers that only if it votes, and none does during a salvage. The salvage took silence for "nobody has it", so that a lost version could not hold it up.
The old folder had that snapshot's version as its head, and overwrote it with the newest without keeping it.

**The fix.** A salvage has a question of its own, which any whole copy answers with the version that it has kept. A version is given up only once all five peers have said that they lack it.
A head is no answer, since an old folder's may be older than the snapshot.

**The test.** `a_salvage_gives_every_server_the_kept_versions`.
