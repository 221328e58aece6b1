# One warrant grants the right to destroy

Status: current.

## The problem

Drives, the catalog and garbage collection each decided alone when they might free something. Independent checks lost data in three ways:
[old folders](../bugs/restores/old-flash-erases-drives.md), [a rebuild](../bugs/restores/rebuild-erases-the-last-fragments.md) and [an old catalog](../bugs/restores/old-catalog-erases-snapshots.md).
The drives' rule was also too strict, and [kept a server from healing](../bugs/healing/returning-server-never-frees-its-drives.md).

## The choice

[One module](../../crates/protocol/src/warrant.rs) makes a value that each of them must be given. It judges the servers' `Health`, so it needs no new message.
[The design](../../docs/design/healing.md#the-right-to-destroy) has the rules.

A warrant alone cured only the rebuild. In the other two cases every server believes that all is well: six old folders agree with each other, and an old set 0 is mended and admitted within seconds.
Each needed evidence that does not go back with the folders. Drives now note their store's generation, and the sets tell the catalog what it has lost.

| Option | Why not |
|---|---|
| Note the checkpoint's number on the drive | An old folder counts on, and passes it. A generation names its run, and a rebuild already supersedes it |
| Let an old set serve, and only free nothing | It would need a new command to end that, and would serve old data although it knows better. As a loss, a repair or a salvage ends it |
| Note generations beside a kept copy too | A copy that is put back would be behind its drives |
| Refuse only `Abandon` to an old catalog | The next scheduled snapshot decides the same eras |
| List the lost snapshots again under made-up names | Their top directory is on set 0, so `.snapshots` would be full of folders that give errors |
| Stop garbage collection while a file is beyond repair | Deleting that file is how it ends, a full set could not be emptied, and any writer can ruin an inode. So an orphan's warrant rests on the audits alone |
| Stop thinning for any damage at all | Built first. The snapshots still had the damaged file after it was deleted, so thinning never began again. Damage that only snapshots have now stops only the drives |
| Ask the whole volume before a drive is cleared | Another set's damage says nothing about these fragments, and would stall every rebuild on a full drive |

## What it does not cover

This is reasoned, and has not been run.

- An inode that a faulty writer has ruined stops all expiry for as long as it lasts. An operator can still delete snapshots.
- A copy of a running store from within 10 s of its end is not behind its drives.
- Nor is one that was taken while a kept copy lay beside the store, or a folder whose drives only earlier releases have used.
- Six old folders that start without their drives, and get them one by one, each catch up from the other five.
  A loss that only a drive shows could be made to wait for an operator. That was not built, since a single disk that has lied about its last syncs would then never heal.
- A kept or damaged store that is moved away no longer holds the drives back. Hard links on each drive would, but an operator would have to remove those too. That was not built either.
