# A tree that many changes can edit at once

Status: current.

## The problem

Of the 357 commits before 1bebff9, 166 edited the changelog, 149 the journal's index, 102 the README and 45
`protocol/src/timing.rs`. Any two bug fixes met in at least one of them. Each refactoring also broke some of the 127
planted bugs, which were text patches. The simulator had seven harnesses, each with its own way to make a call.

## What we did

| File | Options | Chosen |
|---|---|---|
| The journal's index | Number the entries, or generate the index from their titles | Generated, of the decisions only. Two branches would draw the same next number |
| Known issues | One list for tests and text, or a file for each issue | A file each. Fixes delete neighbouring rows of a list, which conflicts |
| The changelog | A fragment for each change, or writing it at a release | At a release. A line for each fix had made it 8,000 words of diary |
| `timing.rs` | Move every time out, or only those with one user and no relation | The second. The compiler checks the relations, and they need one place |
| The protocol's page | | A page for each part, in `docs/design/` |

The two generated pages are still committed, so that they can be read on the web. After a conflict in one, run
`scripts/generate-docs`.

We had meant to keep about 20 decisions. Sorting the 95 entries that were not bugs gave 48, and merging them would have
lost their figures.

## Planted bugs

A switch must cost a release nothing, and must not be reachable there.

| Option | Why not |
|---|---|
| Text patches, as before | One build for each bug, so they never ran with the other checks |
| A Cargo feature | Cargo unifies features, so `cargo build --release --workspace` would put the bugs into the real program |
| A `--cfg` flag | A second build of everything |
| **`debug_assertions` and an environment variable** | Chosen. A test's servers and mounts inherit the variable, so a bug can also be planted in the mount |

The price is that the wrong code stands beside the right. `unless_planted!` takes the right code first, so a reader can
stop at the name.

**A wrong guess:** that a failing seed shows a bug to be caught. Our first form of `accept-log-entries-without-a-grant`
failed at seed 0, because the simulator could not deliver an answer to the link that the bug had made up. So
`scripts/planted-bugs` prints each failure. Read it when you add a switch.

## One harness

`Farm` took over what the others did. Their seeds had found real bugs, so each constructor still draws its dice in the old
order, and each test keeps its old limit on a call.
