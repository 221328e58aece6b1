# Snapshots

All of the snapshots of issue 73 are built, on a branch that was finished too late for the tests of everything else to be run on it.
[The design](../../docs/design/snapshots.md) has the rules and [the manual](../../docs/snapshots.md) the commands. The choices are in
[snapshot-eras](../decisions/snapshot-eras.md) and [kept-versions](../decisions/kept-versions.md), each with what it leaves.

## What is tested

| Test | What it shows |
|---|---|
| `sixfold-model --test snapshots` | The cut, kept versions with two entries, and names. Each of 27 weakened rules is caught |
| `sixfold-store`, `kept_versions` | Random changes, deletions and power cuts against whole copies; exact counts of what a snapshot holds alone; all room comes back |
| `sixfold-sim --runs snapshots` | Each snapshot against the history at its instant, again after healing, and from any four servers |
| `sixfold-sim`, `farm::snapshots` | A cut under load with a server down, a taker that dies, a hostile mount, a full set, the schedule, every disk lost in turn, a restored set |
| `cluster`, `snapshots` | The commands and `.snapshots`. Thirty snapshots among renames on two sets, while servers are killed and disks wiped, against the clients' record and `fsck` |

RESULTS

## Next steps

1. Run the whole of `./check` and `scripts/planted-bugs snapshot`. A volume without snapshots sends the same messages as before, so few seeds should move. The hostile runs draw the new messages, and do move.
2. Have somebody else check three changes to the run `snapshots`, which were made after seeds had failed:
   - Its thief has at most a client's credential. Four seeds had an administrator's or a server's, and deleted snapshots as those may.
   - A dead client's call may land just after a cut that came within 2 s of its death. Its entry had waited in the buffers. The guarantee allows 2.5 s.
   - "All six agree" waits up to 30 s for a server that answers `Unsettled`. One still had a promise for an inode that it had never stored.
3. Find the cause of one needless mend, in seed 766 before the last merges. A server dropped an isolated client's intent, and `call_for_mend` left its debt.
   No code of snapshots is on that path, but it has not been shown without them.
4. Time `peak` and `lone` with a snapshot every few seconds. Time deleting a snapshot of millions of files, and a checkpoint that retires a huge file.
5. Test what has no test: a salvage, a relayed repair and `backup open` of a volume with snapshots; `.snapshots` on a mount of a subfolder, with `root-squash`, and through `mmap`; the manual's `rsync` recipe.
6. Run the model of kept versions with three entries: `cargo run --release -p sixfold-model kept`.
