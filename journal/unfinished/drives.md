# The store and its drives: state and next steps

[Drives](../decisions/drives.md), [rebuilds](../decisions/rebuilds.md), [sequences](../decisions/sequences.md), [the rescue of an index](../decisions/rescued-index.md) and [converting a folder](../decisions/folder-to-drive.md) are in the code.
Somebody who had not written the drives has killed, pulled, swapped, frozen, filled, drained and reverted them under checked load, with a snapshot and power cuts. That found [one bug](../bugs/store/old-image-between-looks.md). The other four have been tested only by their author.

## Patches

| Patch | What it does | What has been run |
|---|---|---|
| [stale-drive-status](stale-drive-status.patch) | Cures two false reports of `status`, neither of which puts data at risk. After a drive has gone back, a snapshot's sound fragments in a short segment count as "to be rebuilt" until the snapshot goes, and the server checkpoints every 2 s meanwhile. And a drive that has failed a write is called missing after its replacement, until a restart | Its two tests pass. Nobody has seen them fail without it, but a real run showed both reports |
| [lean-entries](lean-entries.patch) | A large write sends 1.5 times its size. [Its entry](entries/lean-entries.md) has the design | The model and its three flaws, 850 seeds, about 130 of the simulator's tests, and one real run with kills, pauses and power cuts. Not the whole suite, no test of `tests/cluster`, and no check by anybody else |

## Not done

1. **Measure on a quiet machine,** with `scripts/time-drives`: at three sizes, on capped drives, and with `--hot`. Its rebuild of a drive and `--hot` have never been run to their end. Memory, start-up and the scrub have not been measured at three sizes.
2. **Large rebuilds are bound by the thread that receives them.** Fetch fragments on the bulk connections, and decode their frames without a copy.
3. Clients hedge a read after 50 ms, which a busy drive exceeds, and their reads of drives count in the disk time that pongs report.
4. A store that has lost data reads all its fragments one step at a time, and so does the scrub. Both should use all drives at once.
5. A new flash does not adopt the pieces on its drives. That needs a list of pieces beside each segment.
6. A drain took 62 s for 50 MB, probably because it waits for the next search of all rows, and loses its pieces whenever another drive has become even.
7. The planted bugs `hold-no-streams`, `rebuild-in-any-order` and `repair-small-files-singly` have not been tried against their tests, nor have the two older ones of drives. The guide's lines for systemd have never been run.
8. A checkpoint still holds the server's mutex for 10 ms, to take its 16,384 inodes.
9. Only the simulator's runs with drives use `number_ranges`, and none damages an index in part.

## A rare wait in healing

A seed once met the known issue `undecided-file-needs-a-salvage` with folders that were put back. All six lose power just after a new directory's first entry was sent, and two have it. Two others run on wrong folders, and their right ones come back without the entry,
counting as old. So `is_undecided` holds for ever. A cure needs the folders that return to prove that they are the ones that were there at the power cut. Each store records where its runs ended, which may be enough.
