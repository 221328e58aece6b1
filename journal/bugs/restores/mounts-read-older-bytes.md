# A running mount read older bytes than it had been acknowledged

Mounts now notice disks that have gone back; and the proof of what nobody can notice.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A write returned, some disks went back to before it, and the mount that had written read the older bytes with no error. That took three disks that went back by a moment; or two, if a third server had missed the write; or four that went back by
ten seconds in which their peers had not heard them; or four old disks with the other two servers down. We had stated some of these as limits that nothing which is running can see. The mount could have.

**The cause.** Only the servers remembered how far each store had come, and their memory lags, and is of no use while they are down.

**The fix.** [Clients remember too](../../../docs/design/healing.md#what-clients-remember), to the WAL batch. The choices that took thought:

- The mount refuses the whole set, and not just the stores that went back. A recovery may already have dropped the write from the others.
- Two stores are enough. Each entry can be decoded from three servers, but a recovery that hears only two of those allows for one forgetful server, and drops it.
- Losses that came in turn are within the fault budget, and a mount may hear of them all at once. So the set keeps a chronicle of when each store resumed and caught up. Any server can show it, so a mount needs to reach only its home.
- A loss ends with a pass, which is where the fault budget says that it does. Our first version forgave each of three old stores as it met them, since they had caught up with each other.
- The chronicle must prove the set sound. Our [second version](mount-refuses-a-sound-set.md) looked for proof of the opposite in the servers' memory and the stores' own histories. A restart, a new disk or a salvage wiped that out, and so did
  a start of each server alone. A mount that had slept through any of these read older bytes.
- Stints are ordered by their numbers, as by a vector clock. No wall clock has a say.

**The cost.** A `Done` is about 50 bytes longer. Superblocks, greetings and the start of a session carry up to 4 kB of chronicle, and the superblock's slots grew from one block to three in format 9. After a deliberate restore, or a salvage that keeps fewer than two
intact stores, a mount must be mounted again. So it must when the right disks return after another server has heard the wrong ones vote. It also refuses when two disks go back by a moment and the write has in fact survived, and when it has [missed 18 restarts and two new disks](mount-refuses-a-sound-set.md).

**Tried against the fix.** We restored a backup, wrote, and then restored a later backup of the same run. The mount took that for a power cut which had kept its run out of the chronicle, and read older bytes. A server now says when its run is on disk,
and the mount allows for no such cut from then on.

**What a mount still misses.** A copy of a disk that was taken between the sync of a bulk entry's record and that of its fragments has the same count of batches as the disk that acknowledged the entry. Virtual machines that are reverted with their memory are [another bug](reverted-memory.md).

**The tests** are in the simulator's `farm::rollbacks`.

## What no rule can see

Once every client that saw the newer state has gone, only the disks are left to go by.

*Disks that go back by a moment.* Let one run acknowledge an entry and crash, and let some of the five disks go back to just before they synced it. In another run, the power fails just before those same disks sync the entry. The six disks are
the same in both. The second run is an ordinary power cut, after which the set must go on, and must drop an entry that is on fewer than three servers. So it does the same in the first. A second round of syncs before each acknowledgement would only move the moment.

*Old disks that serve alone.* Four old disks and a new mount are exactly the set as it was when the copies were taken, with two servers down. That set must be readable.
