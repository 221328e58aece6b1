# `status` called a set healthy just after `ENOSPC`

**Found by** `status_calls_a_full_set_full`, which failed now and then in the full check.

**Cause.** "Full" meant exactly no free byte. But a store's own upkeep moves its free room: a checkpoint or a compaction of the index
gives a little back after the write that was refused. The alert had the same test, so the same few bytes kept it from firing.

**Options.**

| Option | Outcome |
|---|---|
| A store that has been full stays so until it has a good deal of room | Not built. Deleting a small file would then make room for nothing |
| A server remembers that it was lately full | Not built. The set would be "healthy" again a moment later, with the same few bytes |
| **A disk counts as full below a quarter of its reserve** | That is 256 MiB, or a 32nd of a small disk. Writes still get the last byte |

`status`, the new gauge `sixfold_server_full` and the alert share that one rule. `status` also gives advice below a tenth of any disk, where
only the alerts warned before. That is no change of condition, so scripts that go by its exit code do not stop for it.

**Test.** `a_set_is_full_with_a_little_room_left_and_is_warned_of_long_before` has no race.
