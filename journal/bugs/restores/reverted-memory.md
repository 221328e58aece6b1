# A mount read older data from servers that were reverted with their memory

Mounts now notice virtual machines that have gone back with their memory.

**Found by** reading the fix for [disks that go back](mounts-read-older-bytes.md).

**How it showed.** A set's servers are virtual machines, and all go back to snapshots that include their memory. A running mount then read older bytes than it had been acknowledged, with no error. If the servers' clocks stayed wrong, inode numbers were used again too.

**The cause.** A mount compared what it had seen with the point at which each server's next run began. A reverted server goes on in the same run.

**The fix.** No connection survives a revert. At the start of a session, the server now says [how far it had come](../../../docs/design/healing.md#what-clients-remember) when it last had this client. A reverted server says less than the client was told.
Its present count would not do, since other clients make up the difference while a mount sleeps. One such server at a time is within the fault budget. With two at once the mount refuses the set, until it is mounted again.

The servers' clocks now disagree with the mounts', so new inode numbers come from [another count](unlucky-restore.md) than the lost ones.

**What a mount still missed,** until [receipts](../../decisions/receipts.md). Without them it goes by what each server has told it directly, which an idle mount hears once a second. So it can miss the loss of a forwarded write if it falls silent within that second, and the snapshot is as young.
And it can miss a revert if 16,384 others come and go while it sleeps. A server that has had to forget a client cannot tell that from a revert, and must not make the client refuse a sound set.
Other writers could hide a revert too, until [a second fix](revert-hidden-by-other-writers.md).

**An attempt at the forwarded write.** A home passes on the counts of all six. We had the mount compare those too with what each server remembers, for the servers with which it held a lease. We built that in two ways, and each made the known issue's test pass.

| What a server remembers | What went wrong |
|---|---|
| The count that it told the client | A mount that wrote and then slept refused a sound set, in four runs of four. The home's counts are rightly higher |
| Its count when it dropped the client's session | A writer that began just after the revert hid it again, in four runs of four. So it did for writes that the servers had acknowledged to the mount itself |

A server could send both numbers. That needs another field on the wire, would still miss a revert that another writer follows at once, and lets one false home make every mount refuse its set. We did not build it.

**The cost.** Up to a megabyte on each server, and one more field at the start of a session.

**The tests** are in the simulator's `farm::reverts`. They replace a test that fed a lower count to the client's memory alone. A home passes lower counts on in the ordinary course, so that test could not have been met safely.
