<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: snapshots, quotas and full disks

## Behind a known issue or a limit

- [With two servers down, each refused change blocked its directory for 5 s](each-refusal-waits.md)
- [A burst of writes jammed a set of small disks](jam.md)
- [`ENOSPC` just before the room came back](late-room.md)
- [A mapping filled a sparse file past any quota](mapping-passes-quota.md)
- [`ENOSPC` on a disk that was not full](reclaiming.md)
- [A salvage filled a rejected disk, and had no way out](salvage-fills-a-rejected-disk.md)

## The others

- [A burst of writes deleted every scheduled snapshot](burst-deletes-every-snapshot.md)
- [New files go to a nearly full set, beside an empty one](cramped-set.md)
- [Creates in a full set's directories used up its reserve](creates-use-the-reserve.md)
- [Deleting under a snapshot took all memory, or all of a full disk](deleting-under-a-snapshot.md)
- [With drives draining on two servers, every scheduled snapshot went, and no room came](draining-drives-delete-all-snapshots.md)
- [One full server emptied `df`, while writes went on](full-server-empties-df.md)
- [The fullest server never catches up after a truncation](full-server-stays-behind.md)
- [Servers that start with no byte free can leave the top directory unreadable](full-start-cannot-be-mounted.md)
- [Links used up the reserve, and then nothing could be deleted](links-use-the-reserve.md)
- [A mapping still grows a file past a full quota](mapping-outgrows-a-full-quota.md)
- [`status` called a set healthy just after `ENOSPC`](nearly-full-set.md)
- [A disk without free inodes gave `EIO`, and not `ENOSPC`](no-inodes.md)
- [Two damaged stores on disks over half full never healed, and `status` gave advice that could not work](no-room-beside-a-damaged-store.md)
- [A disk without room for a compaction stopped all checkpoints](no-room-to-compact.md)
- [A server did not start on a disk with no byte free](no-start-on-a-full-disk.md)
- [An old disk filled with quarantine, and blocked writes](old-disk-fills-with-quarantine.md)
- [One server's trouble deleted every scheduled snapshot](one-server-deletes-every-snapshot.md)
- [An open backup deleted its scheduled snapshots](open-backup-deletes-its-snapshots.md)
- [With one server down, the quarantine gives a false `ENOSPC`](quarantine-fills-the-disk.md)
- [A restart of the servers ends a file's right to be saved again](restart-ends-the-right-to-save.md)
- [Restoring a removed show deleted the snapshot that it came from](restore-destroys-its-own-snapshot.md)
- [Saving a file at a full quota left it empty](save-at-the-quota.md)
- [Two cut links stopped the schedule, and nothing said so](schedule-stops-silently.md)
- [A write got `ENOSPC` just before a scheduled snapshot gave up its room](scheduled-snapshot-gives-enospc.md)
- [With a server down and a disk out of reserve, changes got `EIO`](spent-reserve.md)
- [Two old disks filled with quarantine, and never caught up](two-old-disks-fill-with-quarantine.md)
- [Changes under a snapshot spent the reserve, and the snapshot could not be deleted](uncharged-changes.md)
- [No set frees space while another is down](unfreed-space.md)
- [Small XFS disks gave a false `ENOSPC`](xfs-false-enospc.md)
