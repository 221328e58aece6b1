# Two damaged stores on disks over half full never healed, and `status` gave advice that could not work

**Found by** a model's independent attempt to break [the fix for a backup over a store](../restores/backup-over-a-store.md).

**How it showed.** Two stores of a set were set aside as damaged. Their rebuilds ran out of room, and the set stayed read-only. `status` said to delete some files, which gave `EROFS`.

**Cause.** A server deletes `sixfold-damaged.N` only while all five peers are intact, so each of the two waited for the other. Nothing told the operator what held the room.

**Fix.** `status` and the runbook say to move those folders to another disk, after which the set heals. The servers still do not delete them by themselves. With two stores lost, such a folder can have the fourth fragment of a write that a third server missed.

**Cost.** None. This loss, which is beyond the fault budget, still needs an operator.

**Test.** `a_rebuild_that_has_no_room_points_to_what_was_set_aside`, a unit test of `status`.
