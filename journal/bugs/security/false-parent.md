# A false parent hung a mount's renames

A directory with a false parent hung every rename between directories on a mount.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A client with a writer's credential set a directory's parent to an inode that does not exist. Another mount moved a directory into
that one, and the call never returned. The kernel held its rename mutex meanwhile, so no rename between directories on that mount did either.

**The cause.** The walk to the root took a missing ancestor for a race, and the transaction was tried again without limit.

**The fix.** The walk asks the directory below once more. A directory can be removed only after its children have left, so a child that still names the missing
parent is damaged, and the call gives `EIO` at once. And every loop in `fs` that tries a call again now goes through `Retries`: 32 retries at once, later ones with
rests, and `EIO` after 100 s. The count is there because time alone would fail a call on a machine that was paused. A wait for a file lock has no deadline, and a signal ends it.

**The cost.** A call that loses more than 32 races in a row rests between its later tries.

**The tests.** `a_move_into_a_directory_with_a_false_parent_fails_at_once` and `a_call_whose_every_attempt_is_aborted_ends_at_its_deadline` in the simulator, and
`a_directory_with_a_false_parent_stops_no_other_rename` on real processes.

**Tried against the fix.** A long overload of two names, in which [the deadline failed honest calls](../overload/deadline-fails-an-overload.md). In 1,500 runs of directory moves under faults, no call that reported a clean failure had landed.
