# The new restore linked to other bytes, passed its own check by a longer path, and gave a living folder a quota

**Found by** the independent check of the restore's fixes, each in three of three runs. The first and the last were new with those fixes.

| What showed | Cause | Fix |
|---|---|---|
| A restored name had the new bytes of its twin outside the tree, which had been changed with its time kept | Size, time, mode and owners stood for the contents | The data and the access list are compared before a link to any file but the original within the tree |
| `restore /alice/pay` put a private file into a folder that had been made again for all | Only the folders below the restored path were compared | So are those above it |
| `restore /dune --to /other` left `/other` full, with the quota of `/dune` | Any folder without limits got the old ones | Only an empty one does, or one at the old path, and never the volume's top |

**Tests.** The three tests of `snapshots/restores.rs` each have a further step.

**Cost.** A file that keeps a name elsewhere is read twice. A restore with `--to` that is cut short and run again leaves its copy's quota without limits.

**Left,** each seen once: a restore that is run again leaves some folders with its own time, and a hard link between two quotas becomes two files without a word.
