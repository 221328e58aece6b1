# What the fixes for 0.4.0 leave

The losses of snapshots, drives, write-behind, seals, backups and gateways that checks of 0.3.0 found are fixed, and so are the bugs beside truncations. [The known issues](../../docs/known-issues.md) have what is open, and [one page](../experiments/cost-of-the-fixes.md) has what they cost.

## Next

1. **Known issues without a test.** Their entries say so. Most were only reasoned, or seen once, and each needs a run that shows it or an argument that it cannot happen.
2. **Not done for full sets:** `salvage-fills-a-rejected-disk`, and `silent-munmap` on a set that has spent its reserve.
3. **Old folders can still pass their drives** in two ways, and a kept store that is moved loses its large files.
4. **Two seals at once** can [undo each other's preparations](../bugs/mount/refused-seal-undoes-a-running-one.md).
5. **No independent check has seen** the last cures, beyond their own scripts: those of [the restore](../bugs/restores/gaps-in-the-new-restore.md), of [draining drives](../bugs/room/draining-drives-delete-all-snapshots.md) and of [sealed files under `root-squash`](../bugs/security/squashed-root-loses-sealed-files.md).
6. **A server without its drives** is refused at its start. No test has one whose drive stays away for over ten minutes, and is then rebuilt onto too small a flash, beside scheduled snapshots.
7. **Not seen to pass:** the old case of a large deletion's memory without snapshots, which ran out of time; a full set that is emptied on ext4 or XFS; and loads beside truncations without stores, of which 2 of 47,457 failed on an early build.
8. **20,000 new seeds.** [Far fewer](../experiments/new-seeds.md) have run, and nearly all before the fixes for full sets and write-behind were merged.
9. **Many new tests have not been seen to fail** with their fix taken out, above all those of full sets and of expiry. The latter have planted bugs, which have not been run. No independent check has seen the cures for a limping writer and for `umount` in an outage.

## A check that a second reader found too lax

- The simulator's rule for [a loss that cannot be repaired](../bugs/checks/unrepairable-loss.md) excuses a call's failure or wait even if the server that is away is not one of the inode's four holders. It should demand that. It excuses no wrong answer.

## Leads, each seen once

- `link` from a name that nobody removes gave `ENOENT`, with no fault. The kernel may subtract a link twice.
- After a pause has lost a lock, faults stayed stuck for 10 to 15 s before their `SIGBUS`.
- When all six servers of the only set changed their addresses, `hard` mounts hung.
- After one set's restore, quotas stayed too high after `--recount`, sealed remains could not be removed until they were sealed again, and newly sealed trees were half writable.
- `snapshot diff` leaves out changes to the top directory itself.
- On a full set, a delete through Samba reported `DISK_FULL`, and deleted the file.
- NFS 4 gives `SERVERFAULT` while its gateway has lost a lock.
- `fchmod` works on an open folder that has left a `subfolder` mount.
- With one server down, a write waited 31 s for its `ENOSPC`.
- `drive add` takes a mount outside `--drives`, which the server never uses.

## What we would do differently

**Seven builds side by side took five to twelve minutes each,** and starved one simulation past its limit. Fixes that were written with a type check between builds, and built once, came sooner.
Each independent check of a fix found something, and three of the finds were new with the fixes. They should begin as soon as a fix exists, and not when all have been merged.
