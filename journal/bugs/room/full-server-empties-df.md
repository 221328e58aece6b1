# One full server emptied `df`, while writes went on

**Found by** an independent check of 0.3.0.

**Cause.** `df` and `status` went by the fullest of six servers, and a write needs five.

**Fix.** Both go by the fullest of the best five, in one function. A full flash whose drives are catching up no longer counts as no room.

**Test.** `no_snapshot_goes_for_one_servers_trouble_and_the_volume_still_shows_its_room`.

**Cost.** If one server is smaller than the rest, `df` offers room that has only five fragments. `status` and an alert warn of that server from nine tenths on.
