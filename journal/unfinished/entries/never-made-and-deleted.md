# A change that was never made gave `EIO` once its inode had gone

**Found by** the simulator, and listed as `deleted-answer`.

**How it showed.** A mount's `chmod` was lost on its way, and the mount was paused until the file had been deleted. The call gave `EIO`, which says that it may
have happened. So did a change that was made, if the deletion came when the set had nothing left but its room for deletions.

**Cause.** A deletion copies only the replies that may be awaited, so a missing copy proved nothing. And the copies asked for room.

**Options.**

| | Against it |
|---|---|
| Copy every reply | A write to the set's counter for every deletion, of which a farm makes thousands a second |
| Note on the counter which deletions were copied whole | The same write |
| Ask the stores for the write's receipt | Nothing is written. It costs six small questions, only when a retry has found no copy |

We had written that to say more, every reply would have to be copied. But each store already keeps the id of each client's latest write in each lane,
in order to notice a set that has gone back.

**Fix.** No entry is committed unless three stores have taken it, and one of those may have forgotten it. So a write for which five stores have no receipt has never
run. Its inode has gone or has raised its low-water mark, so no copy of it can run later. The client makes it anew, and gets the inode's own answer.
A retry in a new session has a new receipt, so the client asks about all of them. Their lanes stay unused meanwhile, or its next write would hide them.

The copies that precede a deletion no longer ask for room, since the deletion frees more. Only a server or an administrator may make those.

**Tests.** `a_change_that_was_never_made_is_told_that_its_inode_has_gone` and `a_change_does_not_fail_when_its_inode_is_deleted_from_the_last_of_the_reserve`.

**What stays.** A set with fewer than five intact stores cannot prove it, and the call then gives `EIO` as before.
