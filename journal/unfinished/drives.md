# The store and its drives: state and next steps

[Drives](../decisions/drives.md), [rebuilds](../decisions/rebuilds.md), [sequences](../decisions/sequences.md), [the rescue of an index](../decisions/rescued-index.md) and [converting a folder](../decisions/folder-to-drive.md) are in the code.
Somebody who had not written the drives has killed, pulled, swapped, frozen, filled, drained and reverted them under checked load, with a snapshot and power cuts. That found [one bug](../bugs/store/old-image-between-looks.md). The other four have been tested only by their author.

## Patches

| Patch | What it does | What has been run |
|---|---|---|
| [lean-entries](lean-entries.patch) | A large write sends 1.5 times its size. [Its entry](entries/lean-entries.md) has the design | The model and its three flaws, 850 seeds, about 130 of the simulator's tests, and one real run with kills, pauses and power cuts. Not the whole suite, no test of `tests/cluster`, and no check by anybody else. It changes the commit rule, so it stays out. It applies to 70717ab7 and passes Clippy there, but no test has run on that |

## Not done

[The measurements](../experiments/drives-on-a-quiet-machine.md) have the figures and the attempts.

1. **A hot write's p99 is 30 to 40 times its usual beside streams that run flat out** on the same mounts. Try it with mounts of its own first.
2. **Large rebuilds are bound by the thread that receives them,** at 225 MB/s. Fetch fragments on the bulk connections. Small files reach 20,000 a second, of 25,000.
3. **Cold reads get 45% of capped drives.** Keep a stream to four servers, and pace the scrub by what the drives can do.
4. Verifying reads one row at a time. It should read a piece at once, as the paced scrub does, which in turn uses one drive at a time.
5. A new flash does not adopt the pieces on its drives. That needs a list of pieces beside each segment.
6. A checkpoint holds the server's mutex for 5 ms, to take its 16,384 inodes.
7. On a very small disk, [a recovery may not fit](../bugs/room/jam.md).
8. A server's memory [takes long to level off](../experiments/drift.md).
9. Only the simulator's runs with drives use `number_ranges`, and none damages an index in part. The guide's lines for systemd have never been run.

Each planted bug of drives fails its test, and so does each of snapshots or one of the first 22 seeds. `hold-no-streams` was not caught at first, since the test's streams were no faster than its drive. With twelve streams on a flash of only 16 MiB, the flash runs out for a moment even without that bug.

## A rare wait in healing

A seed once met the known issue `undecided-file-needs-a-salvage` with folders that were put back. All six lose power just after a new directory's first entry was sent, and two have it. Two others run on wrong folders, and their right ones come back without the entry,
counting as old. So `is_undecided` holds for ever. A cure needs the folders that return to prove that they are the ones that were there at the power cut. Each store records where its runs ended, which may be enough.
