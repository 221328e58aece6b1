# One server's trouble deleted every scheduled snapshot

**Found by** three independent checks of 0.3.0, in four ways: another program's file on one disk, one server without its drives, one drive that hung, and one flash that was rebuilt beside its old drives.

**Cause.** The fullest server decided, whatever its state, and with no byte free all snapshots went in one step. Nobody asked whether they held anything.

**Fix.** The second poorest of the sound servers decides, and only a deletion that frees enough is made. See [the rule for expiry](../../decisions/expiry.md).

**Test.** `no_snapshot_goes_for_one_servers_trouble_and_the_volume_still_shows_its_room` and `a_snapshot_whose_deletion_would_free_nothing_stays_and_writers_do_not_wait_for_it`.

**Cost.** With one server down and another full, writes get `ENOSPC` although a snapshot could have made room.
