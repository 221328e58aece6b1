# The quarantine still erased last copies

**Found by** a model that read the fix for [an old disk that fills up](../room/old-disk-fills-with-quarantine.md). Another staged it in the simulator.

**How it showed.** Four disks went back unnoticed to before a file was made, and its directory was then changed often enough for nothing to be disputed. The fifth store erased its copy:
after a day, or at once on a full disk, whether it was intact or had diverged. Three right folders then lacked their fourth fragment, in 4 cases of 4.

**Cause.** The peers' lack of an inode passed for its deletion, unless something had shown the set to have gone back.

**Fix.** A copy expires only on evidence: the store is an old copy, and three of the peers that lack the inode had heard its original go on. Those peers are from after the copy was taken.
So the inode was deleted, or else the original had it in its own quarantine, and it was the operator who replaced that. Any other copy is written off when its time is over, and waits for `heal --give-up`.

To erase nothing at all would be simpler. But one restored disk is within the fault budget, and would then need an operator whenever it was full.

**Cost.** A damaged or diverged store, and a backup from before a rebuild, keep their deleted files until an operator gives them up. If that fills the disk, the server waits, and `status` says so.
The superblock has a new field, which release 0.2.0 skips. A folder that was set aside as damaged still goes when the disk is full: it is a store that has been lost already.

**Test.** `no_copy_of_a_lost_file_expires_or_makes_way_on_a_full_disk`, which we saw fail first.
