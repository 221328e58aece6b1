# Another set's outage failed a `mkdir`, and then its parent's listing

**Found by** a model's check of a record of calls on real mounts, at 48f08f17.

**How it showed.** `mkdir` in a folder of a sound set gave `EIO` if another set had just fallen silent, or had two hung disks.
If that set died during the call, the parent gave `EIO` to `readdir` and `utime` until it was back.

**Cause.** A new directory may go to any set, and was a decider beside its parent. Nobody could then tell whether the parent's intent had committed.
`rmdir` and `unlink` made the same mistake with a victim on another set.

**Fix.** A second decider is now always on the directory's own set. Any other inode votes first, and the directory decides alone, with no intent.
So nothing has changed if a far birth fails, or takes over 0.4 s, and the next attempt stays on the parent's set. The same goes for reserving the inode's number.
That time decides only where the directory lives. If the parent's set has no room, the call waits as before.

**Cost.** Two syncs in series, as before, since the call used to wait for the parent's resolve. Directories gather on their parents' sets while another set is slow.
A birth that an outage has left behind may be dropped with a debt, which costs one mend of the names that cross sets, while the sets serve.

**What is left.** A move between two sets has an intent in its source and its decider in its target. If the target's set fails in between, the source cannot be listed.
No commit across two sets avoids that. It stays listed as `listing-fails-while-another-set-is-down`.
Its test used to race 48 movers against the outage, and took 256 s as each waited its turn to fail. Now two hung disks hold one move's deciding vote, which takes 25 s and always shows it.

**Tests.** The first three of `sound_sets`, which were expected failures.
