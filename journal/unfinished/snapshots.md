# Snapshots

All of the snapshots of issue 73 are built, on a branch that was finished too late for the tests of everything else to be run on it.
The design (`../../docs/design/snapshots.md` in the patch) has the rules and the manual (`../../docs/snapshots.md` in the patch) the commands. The choices are in
snapshot-eras (`../decisions/snapshot-eras.md` in the patch) and kept-versions (`../decisions/kept-versions.md` in the patch), each with what it leaves.

## What is tested

| Test | What it shows |
|---|---|
| `sixfold-model --test snapshots` | The cut, kept versions with two entries, and names. Each of 26 weakened rules is caught |
| `sixfold-store`, `kept_versions` | Random changes, deletions and power cuts against whole copies; exact counts of what a snapshot holds alone; all room comes back |
| `sixfold-sim --runs snapshots` | Each snapshot against the history at its instant, again after healing, and from any four servers |
| `sixfold-sim`, `farm::snapshots` | A cut under load with a server down, a taker that dies, a hostile mount, a full set, the schedule, every disk lost in turn, a restored set |
| `cluster`, `snapshots` | The commands and `.snapshots`. Thirty snapshots among renames on two sets, while servers are killed and disks wiped, against the clients' record |

The branch was then merged with the day's work on homes, names, drives and the mount. It builds, and these passed on the merged code: the models, the store's two tests
(one with drives), and seeds 0 to 149. The rest was run only before that merge:

| Test | Last result |
|---|---|
| Seeds 150 to 1499 | 8 failed. One was a bug, and is fixed. Six led to the changes in step 2. One is step 3. Seven pass now, and the batch has not been repeated |
| Seeds 1400 to 2399 | No result. It was ended after the checker had searched for over ten minutes, probably on seed 2361 or 2362. That may be a wrong answer, or the wider reads of the second check |
| `farm::snapshots` | 7 of 8 passed. A snapshot under load took 17 to 22 ms of simulated time, and so did the slowest write. The hostile mount's test failed in its own setting, and has not been run since that was mended |
| `cluster`, `snapshots` | 3 of 4 passed. In the fourth, `snapshot list` aborted at its exit, as in 3 runs of 100. It now closes its connection, as the other commands do, and has not been run since |
| Planted bugs | Seeds caught 7 of 9. The other two rely on the hostile mount's test |

`fsck --snapshot` and its test have never been run. The cost on `peak` and `lone` has not been measured. `scripts/lint` last passed before the merge.

**One test is red until its record is made anew:** the store's `no_encoding_changes_without_a_new_version_of_the_format` has new samples. Delete `crates/store/tests/encodings/11.txt`, run it, and check that lines were only added.

## Next steps

1. Run the whole of `./check` and `scripts/planted-bugs snapshot`. Two simulator tests failed while counters gave no leases, which changed every create's messages:
   `crowd::an_overload_ends_no_healthy_lease..` and `wrong_folders::..are_seldom_tried`. That is undone, and three of four seeds then gave the same calls as without this branch, but those two have not been run again.
2. Have somebody else check three changes to the run `snapshots`, which were made after seeds had failed:
   - Its thief has at most a client's credential. Four seeds had an administrator's or a server's, and deleted snapshots as those may.
   - A dead client's call may land just after a cut that came within 2 s of its death. Its entry had waited in the buffers. The guarantee allows 2.5 s.
   - "All six agree" waits up to 30 s for a server that answers `Unsettled`. One still had a promise for an inode that it had never stored.
3. Find the cause of one needless mend, in seed 766 before the last merges. A server dropped an isolated client's intent, and `call_for_mend` left its debt.
   No code of snapshots is on that path, but it has not been shown without them.
4. Time `peak` and `lone` with a snapshot every few seconds. Time deleting a snapshot of millions of files, and a checkpoint that retires a huge file.
5. Test what has no test: a salvage, a relayed repair and `backup open` of a volume with snapshots; `.snapshots` on a mount of a subfolder, with `root-squash`, and through `mmap`; the manual's `rsync` recipe.
6. Run the model of kept versions with three entries: `cargo run --release -p sixfold-model kept`.
