# Four faults that stay

Two lost folders, orphans, undecodable items and stopped clocks: what each does, and why it stays.

**Found by** the independent review of 4a7cdd4, which read of three in our own documents and suspected the fourth.

Each but the second is among the README's known issues, and has a test that is expected to fail.

**Two folders that are lost in a crash under load may never catch up** (`two-lost-disks`). We cut the power under sixteen writers and emptied two disks, and 52 of 60 sets were still read-only two minutes later. In half of the runs a third server had been down, so
acknowledged writes were left on three stores, and cannot be rebuilt. The others were [a bug of their own](../healing/two-lost-disks-wait-for-each-other.md). Two losses are beyond
the fault budget, and going on would mean giving up a write that the right folders may still hold. So the set waits, `status` says why and names `heal --salvage`, and an operator decides.
With all six up before the cut, 12 of 400 sets still wait, each for a commit that a slow server had not yet synced. In 100 runs of either kind, the salvage made the set writable, and each file had all its acknowledged bytes, or gave `EIO` and was named by its server. That happens to stripes which one of the four
other servers had missed. The test is `a_salvage_after_two_disks_are_lost_under_load_ends_the_wait_and_hides_no_loss`.

Such a set now [goes on by itself](../../decisions/two-lost-disks.md).

**A salvage can leave orphans.** With fewer than two complete stores, nothing shows that an inode on the old ones has been deleted. It comes back without a name, takes room, and `fsck` lists it. No name leads to it. It looks just like a file
whose directory is on the lost disks, and may be the last copy of that, so the servers must not remove it unasked. `fsck --repair` [now gives it a name](salvaged-orphans.md).

**An item that cannot be decoded blocked its directory.** It [can now be removed](names-that-lead-nowhere.md), also [if its key is false](../security/entry-under-a-false-key.md).

**A virtual machine whose clocks stop while it is paused trusts old leases** (`stopped-clock`). It does so for the rest of a lease or until it reads the recall that waits in its socket. Its writes are still fenced.
The promises assume that monotonic clocks run. Sixfold's clock counts a suspend, so suspend such a guest instead of freezing it.

No mount that reads from its cache can do better. Take two histories. In the first, a mount has a lease, nothing happens, and it answers a read with no message. In the second, it is frozen just before that read, and the network holds its recall back.
A writer cannot tell it from a dead one, and must go on within 10 s. The mount is then thawed. Its memory, its sockets and all its clocks are as in the first history, since the wall clock stops too and is set only later. So it gives the same answer, which is now stale.
Only a round trip for every read avoids that, which `--locking per-op` makes, or a writer that waits for a dead reader for ever.
