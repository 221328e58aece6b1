# New files go to a nearly full set, beside an empty one

New files go to a nearly full set, beside an empty one (open).

**Found by** a model's independent attempt to break the code.

**How it showed.** A full volume was given a second set, as the runbook says, and three small files were deleted. A new file of 60 MB then got `ENOSPC` on every try, with 240 GB free on the new set.

**Cause.** A file joins its directory's set unless that is full, which meant no free byte at all. Removing the partial file freed those few bytes again.

**An attempt, undone.** Placement passed over a set in the last eighth of its room, while another had over twice as much left. That cured this case, and an independent test by a model then found two new ones.

- Servers tell of their room only at a welcome, and when they become or stop being full. So a running mount avoided a set that had been emptied long ago, and sent a large file to a fuller one.
- With a server down, a set that could take no write counted as roomy. Half of the other set's new files then got `ENOSPC`.

Both were worse than the old bug, so it is open again, as `cramped-set`. The next attempt needs servers to tell whenever their room has changed by some share of the disk, and must compare only sets that can take a write.

**Test.** `new_files_go_to_the_set_with_room_while_their_directorys_set_has_a_little_left`, in the simulator, is expected to fail.
