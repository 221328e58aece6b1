<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: old disks, restores and salvages

## Behind a known issue or a limit

- [A running mount brought a set back that a restore had dropped](mount-undoes-a-restore-to-before-a-set.md)
- [A running mount read older bytes than it had been acknowledged](mounts-read-older-bytes.md)
- [A name that led nowhere could not be removed](names-that-lead-nowhere.md)
- [What no server can know after a restore](what-a-restore-forgets.md)

## The others

- [One lie about one inode stopped a set in which nobody had restarted](a-fork-stops-a-running-set.md)
- [A server remembered a commit that another set had lost](a-server-remembers-a-lost-commit.md)
- [`backup open` spoiled snapshots that its folders had](backup-open-spoils-snapshots.md)
- [`backup open` called a backup whole without reading it](backup-open-vouches-unread.md)
- [A backup that was copied over the data folders restored nothing](backup-over-a-store.md)
- [Four faults that stay](beyond-a-salvage.md)
- [Creates failed when the counter's numbers were of no use](creates-without-the-counter.md)
- [Dropping an entry under a false key left a directory counting too few](directory-undercounted.md)
- [A dispute is forgotten while its holder is down](dispute-ends-while-its-holder-is-down.md)
- [Five full disks forget a dispute in a restart without its holder](dispute-heard-on-full-disks.md)
- [A dispute ends unasked if its holder gets an empty disk](dispute-lost-with-its-disk.md)
- [A salvage could not bring a disputed change of names back](disputed-names.md)
- [A writer could forge another client's receipts](forged-receipts.md)
- [The new restore linked to other bytes, passed its own check by a longer path, and gave a living folder a quota](gaps-in-the-new-restore.md)
- [During a salvage, `heal --give-up` can give up more than it said](give-up-means-two-things.md)
- [A restore sent a file of a sound set to `/lost+found`](half-resolved-move.md)
- [Damage that was healed in turn made a set take itself for restored](healed-damage-stops-a-set.md)
- [Inode numbers were used twice, and all came from set 0](inode-numbers-used-twice.md)
- [Files stayed absent if the salvage that took them back was interrupted](interrupted-take-back.md)
- [The dispute of a large file could not be given up](large-dispute-cannot-be-given-up.md)
- [A repair adopted nothing if `/lost+found` led nowhere](lost-and-found-is-lost.md)
- [A set was mended and admitted before its salvage had run](mend-before-its-salvage.md)
- [A mend passed over disputed directories](mend-skips-disputed-names.md)
- [A mend without room let files be deleted](mend-without-room.md)
- [A mount refused a set whose disks had gone back in turn](mount-refuses-a-sound-set.md)
- [A sound set was mended, and could stop for it](needless-mend.md)
- [A sound set put its new inodes on one that was unsure](new-inodes-on-an-unsure-set.md)
- [The manual's nightly backup could miss a write for good](nightly-backup-misses-a-write.md)
- [Wrong folders on set 0 erased a sound set's snapshots](old-catalog-erases-snapshots.md)
- [One old disk brings a removed directory back](old-disk-revives-an-inode.md)
- [Four old disks, one at a time, bring deleted inodes back](old-disks-in-turn.md)
- [Old data folders wiped their drives](old-flash-erases-drives.md)
- [The quarantine still erased last copies](quarantine-erased-again.md)
- [The quarantine erased last copies unasked](quarantine-erased.md)
- [A read-only mount took a restart for a revert](readers-receipts.md)
- [A rebuild erased the last fragments of files that were beyond repair](rebuild-erases-the-last-fragments.md)
- [`fsck --repair` kept the wrong one of a directory's two names](repair-keeps-the-wrong-name.md)
- [A file that had lost one of its names could never be deleted](repair-leaves-a-count-too-high.md)
- [A store that had been repaired was later called diverged](repaired-store-called-diverged.md)
- [Disks that were replaced in turn set off a mend, and could hide a restore](replaced-disks-stop-a-set.md)
- [A restart left files without the names that a mend had put off](restart-forgets-a-mend-without-room.md)
- [A restored set gave a lock two holders, and revived a freed one](restore-and-file-locks.md)
- [A restored show had lost its quota and its write-behind](restore-drops-the-quota.md)
- [A backup from before a set was added deleted moved files](restore-from-before-a-set.md)
- [A restore put private files into a folder that had been made again for all](restore-makes-private-files-public.md)
- [A restore split a file that had kept one of its names](restore-splits-hard-links.md)
- [One name that could not be made ended a whole restore](restore-stops-at-a-sealed-tree.md)
- [Removing a name that a restore had brought back deleted a live file](restored-name-deletes-a-file.md)
- [Other writers hid a revert from a sleeping mount](revert-hidden-by-other-writers.md)
- [A mount read older data from servers that were reverted with their memory](reverted-memory.md)
- [Right folders that returned one by one were overwritten](right-folders-overwritten.md)
- [The salvage of a disputed save deleted the file](salvage-deletes-a-saved-file.md)
- [The salvage of a dispute destroyed a later write](salvage-destroys-a-later-write.md)
- [A salvage destroyed stripes that were intact on all six disks](salvage-destroys-intact-stripes.md)
- [A salvage called sound files lost, and `heal` did not wait for them](salvage-gives-up-sound-files.md)
- [A salvage left a dispute open, and its mend never ended](salvage-leaves-a-dispute.md)
- [A salvage of a running set took intact stores for incomplete](salvage-misjudges-a-running-set.md)
- [A salvage of the wrong side could not be taken back](salvage-not-taken-back.md)
- [A salvage overwrote versions that no second one could bring back](salvage-overwrites-the-rest.md)
- [A salvage of the wrong side overwrote the right versions](salvage-overwrites.md)
- [A salvage after two lost disks undid a saved write in silence](salvage-undoes-a-saved-write.md)
- [Files that a salvage brought back had no name, and could not be removed](salvaged-orphans.md)
- [A salvaged store forgot that it had lost its WAL](salvaged-store-forgets-its-loss.md)
- [A second salvage brought back what the first had found deleted](second-salvage.md)
- [A set that restarted alone refused changes for longer than a restart may cost](slow-admission.md)
- [A recovery beside two lost disks dropped an acknowledged write](two-lost-and-one-back.md)
- [Two mends at once gave one link two names](two-mends-at-once.md)
- [A salvage that was taken back left the wrong side's directories](undone-salvage-keeps-the-wrong-side.md)
- [A restore with right clocks was safe only by the odds](unlucky-restore.md)
- [An old name that was renamed took a moved file's link](unresolved-rename-in-a-restore.md)
- [A restored set let an old name overwrite a moved file](unsure-restore.md)
- [After a power cut, `rm` and `mv` failed while another set was down](unsure-set.md)
- [An upgrade stalled on what 0.2.0 had kept aside](upgrade-stalls-on-an-old-aside.md)
- [After a restore, a replaced directory took its name back](victim-takes-the-name-back.md)
- [Mounts read past a write that one server still had](write-kept-aside.md)
- [Wrong folders on one set cost another its names](wrong-folders-cost-a-sound-set-its-names.md)
