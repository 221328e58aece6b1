# Errands: what is left

The decision (`../decisions/errands.md` in the patch) has the design and its figures. The code is whole, and is not fit to land until the tests below pass.

## State

- A mount sends errands only to a directory in which it has lost a race, or has been too slow for a rename.
- The last change to `transaction/lines.rs` and `PLACES_MAX` has **never been compiled to the end or run.** `sixfold-fs` itself compiled.
- Before that change, these passed: `round_trips`, both `contended_names`, `stuck_intents`, the far moves, and four tests of `farm::errands`. So did the fixed batch of 1,000 seeds, before the merge with the changes to homes and stores.

## Tests that fail

| Test | What it gave | What is known |
|---|---|---|
| `farm::errands::forty_mounts_replace_one_name_..` | 932 a second, for 1,000 | The untested change is meant for it |
| `farm::errands::a_name_is_replaced_as_often_..` | A call took 1 s | The same |
| `limping::verdicts::a_server_that_limps_takes_the_place_..` | A `mkdir` took 2.44 s | Not traced. That is an errand's deadline, so probably its birth was relayed to the lossy server. A stale report of lag may be the cause instead |
| `limping::verdicts::a_home_gets_its_work_back_.._busy` | A rename took 1.05 s | Not traced. Its load replaces popular names, so suspect the line |
| Seed 922 of the fixed batch | A create gave `Unknown` | Its mount was the driver, and the birth was in doubt. No errand made that call |

## Next steps

1. Run those. For the `mkdir`, try a home that takes the lock of a new inode on its own set, in place of relaying the birth.
2. Time `bench publish`, `rename` and the lock files against the last build, with and without FUSE. **Keep errands only if they win there,** since the simulator does not show it.
3. Have a lookup's answer say that others are changing the name. A mount's first replace would then be an errand too, and void no line.
4. Run `scripts/planted-bugs` for the `transaction-` bugs, since a turn may now hide those of rule 12. Rules 9, 10 and 16 to 18 have flaws in the model, and no planted bug in `sixfold-fs`. Then run 50,000 new seeds.
5. `a_false_cached_reply_crashes_no_mount` still plants the retired answer of a place. It should plant a `Made`.
6. A home's vote carries a debt for each of its lanes that is in use. It needs only those of its own transaction.

## Not begun

- Fewer entries for a rename between quiet directories, which is most of the peak's. A file's resolve could wait longer for the file's next entry. Across sets rule 14 forbids that.
- A source's intents as items, and locking new inodes ahead.
- `farm-jam`. Two of its four cases have only a hot log, and no names.
- `one-sets-outage-stops-all-renames`. The kernel holds one lock for all of a mount's moves between directories until the mount answers, and we saw no way round that.
