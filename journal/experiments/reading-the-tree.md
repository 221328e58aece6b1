# Reading the tree before 0.3.0

A model that had not written it went through a4ad545f, which has 78,300 lines without tests and comments. It searched all of it by script, and read what the searches found, with the commands and the volume file.
It did not read every line, and did not measure again what each special case gains. [Trimming](trimming.md) did that for an earlier tree.

| Looked for | How | Found |
|---|---|---|
| Dead code | Each public name and variant against its uses, and each dependency | One unused dependency. Two methods of `Client` serve only the simulator, and stay |
| Logic written twice | Runs of six like lines | 32 pairs, most of them in tests or in signatures. The quotas' copy of the catalog's properties is gone. `Label` and `SetSeal` share only what every operation declares |
| The same | By reading | Three parsers of `mountinfo`, now one. Three checks of a set's number, now one |
| Diary in comments | A dozen phrases | None |
| Switches that do not say why they are off | Every option | `heal --admit` and `heal --give-up` said nothing, and `backup open --replay-old-wal` half |
| Words with two meanings | | [Three](../words.md#three-words-that-had-two-meanings) |

## Import circles

These are the sizes of the groups of files that reach each other through `use`, with re-exports followed. Crates that did not change are left out.

| Crate | b0e84e99 | a4ad545f | After |
|---|---|---|---|
| `fs` | 18, 11, 10 | 45, 12 | 25, 11, 2 |
| `fuse` | 55, 2 | 73, 2 | 39, 5, 2, 2 |
| `log` | 11, 6, 3, 2 | 12, 6, 4, 2 | 6, 4, 3, 3, 2 |
| `protocol` | 13, 2 | 15, 2 | 13, 2 |
| `replica` | 28 | 29 | 24, 4 |
| `store` | 23 | 36, 3, 2 | 27, 3, 2, 2, 2 |
| `transport` | 3 | 3, 2 | 2, 2 |
| Files in circles, in all crates | 193 | 254 | 193 |

We tried the removal of each import in turn, and made the moves that freed the most files. Nearly always a small type lay in the file that first needed it, far above the others that came to need it.
One such import, of two types of the quotas by the encodings, had joined two of `fs`'s circles into one of 45.

**`store` is still worse than it was, and so is the largest circle of `fs`.** The drives and the kept versions reach into `Storage` and the checkpoint, which reach back. In `fs`,
`Client` has a field for each mechanism, and each mechanism adds methods to `Client`. Neither comes apart by moving a type.
