# Unfinished work

Start with [what the fixes for 0.4.0 leave](fixes.md), and then [what the work before them left](release.md). Each other page says what is left of one area: [names](names.md), [hot files](homes.md), [moving load](flow.md), [the servers](server.md), [the mount](mount.md), [drives](drives.md) and [snapshots](snapshots.md).

## What makes landing hard

**The fixed batch of 1,000 seeds fails on about two seeds after any change of timing.** Three builds failed on 94 and 142, on 826 and 946, and on 922 and 968. Those that were traced are old, rare bugs, or outages that the checker counts as over too soon.
Other simulated tests do the same: four small fixes turned three red, of which two were real old bugs. So each change of protocol is a draw. Freeze the code, run the simulator, and fix what fails narrowly, so that no other seed's timing moves.

## Patches

[Cures for two stalls](2-stalls.patch.xz) of shared files have their [entries](entries). The one for a limping mount lets an append's position be wrong where it used to wait, which is the worse outcome. The test of rival truncations failed twice on full cores.

[Disputes and damaged stores](disputes-and-damaged-stores.md) and [dozing mounts](dozing.md) have their own pages. The entries that tried the other patches link to them.
