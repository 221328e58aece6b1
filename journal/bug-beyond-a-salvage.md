# Four faults that stay

**Found by** the independent review of 4a7cdd4, which read of three in our own documents and suspected the fourth.

Each is among the README's known issues, and has a test that is expected to fail.

**Two folders that are lost in a crash under load may never catch up** (`two-lost-disks`). We cut the power under sixteen writers and emptied two disks, and 52 of 60 sets were still read-only two minutes later. In half of the runs a third server had been down, so
acknowledged writes were left on three stores, and cannot be rebuilt. We did not trace the others; an entry on two of the four intact stores would do it, since that can be neither decoded nor shown never to have been acknowledged. Two losses are beyond
the fault budget, and going on would mean giving up a write that the right folders may still hold. So the set waits, `status` says why and names `heal --salvage`, and an operator decides.
With all six up before the cut, 12 of 24 sets waited. In 100 runs of either kind, the salvage made the set writable, and each file had all its acknowledged bytes, or gave `EIO` and was named by its server. That happens to stripes which one of the four
other servers had missed. The test is `a_salvage_after_two_disks_are_lost_under_load_ends_the_wait_and_hides_no_loss`.

**A salvage can leave orphans** (`salvaged-orphans`). With fewer than two complete stores, nothing shows that an inode on the old ones has been deleted. It comes back without a name, takes room, and `fsck` lists it. No name leads to it. It looks just like a file
whose directory is on the lost disks, and may be the last copy of that, so the servers must not remove it unasked. A command that does is not built.

**An item that cannot be decoded blocks its directory** (`undecodable-entry`). Listing it gives `EIO`, and [never a wrong answer](false-errors.md#decoding-errors). Checksums keep disks from causing that, so it takes a bug or a hostile writer, who could as well have deleted the directory.
The other names in it can still be looked up. No command repairs the item.

**A virtual machine whose clocks stop while it is paused trusts old leases** (`stopped-clock`). It does so for the rest of a lease or until it reads the recall that waits in its socket. Its writes are still fenced. Nothing in such a machine differs from one that was never paused, so only
a round trip for every read could help, which `--locking per-op` makes. The promises assume that monotonic clocks run. The wall clock is no help: it stops too, and is set only after the machine has gone on. Nor can the writer wait for the reader, which may be dead. Sixfold's clock counts a suspend, so suspend such a guest instead of freezing it.
